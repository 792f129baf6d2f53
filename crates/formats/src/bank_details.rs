//! Checks bank details as people type them, and gives them the spelling of a payment file.

use iban::{Iban, IbanLike};
use sinbrook_protocol::ledger::BankDetails;

/// The limits of ISO 20022 and of the SEPA rulebook.
const MAX_HOLDER_LENGTH: usize = 70;
const MAX_TOWN_LENGTH: usize = 35;
const MAX_CODE_LENGTH: usize = 34;

/// Returns `details` without spaces in its codes and without empty fields, or the first field that is invalid.
pub fn normalize_bank_details(details: BankDetails) -> Result<BankDetails, String> {
    let BankDetails { holder, iban, bic, account_number, bank_code, town, country } = details;
    let details = BankDetails {
        holder: normalize_text("holder", Some(holder), MAX_HOLDER_LENGTH)?.ok_or("holder is empty")?,
        iban: normalize_code("iban", iban)?.map(parse_iban).transpose()?,
        bic: normalize_code("bic", bic)?,
        account_number: normalize_code("account_number", account_number)?,
        bank_code: normalize_code("bank_code", bank_code)?,
        town: normalize_text("town", town, MAX_TOWN_LENGTH)?,
        country: normalize_code("country", country)?,
    };
    let is_country = |code: &str| code.len() == 2 && code.bytes().all(|byte| byte.is_ascii_uppercase());
    let is_bic = |code: &&String| matches!(code.len(), 8 | 11) && is_country(&code[4..6]);
    Err(match &details {
        BankDetails { bic: Some(bic), .. } if !is_bic(&bic) => {
            format!("bic {bic} must have 8 or 11 characters, of which the fifth and sixth are a country code")
        }
        BankDetails { country: Some(country), .. } if !is_country(country) => {
            format!("country {country} is no ISO 3166 code of two letters")
        }
        _ if details.iban.is_some() == details.account_number.is_some() => "give either iban or account_number".into(),
        BankDetails { iban: None, bic: None, bank_code: None, .. } => "account_number needs bank_code or bic".into(),
        _ if details.town.is_some() != details.country.is_some() => "give both town and country, or neither".into(),
        _ => return Ok(details),
    })
}

fn parse_iban(text: String) -> Result<String, String> {
    let iban: Iban = text.parse().map_err(|error: iban::ParseIbanError| {
        let cause = std::error::Error::source(&error).map_or(error.to_string(), ToString::to_string);
        format!("iban {text} is invalid: {cause}")
    })?;
    Ok(iban.electronic_str().into())
}

fn normalize_text(field: &str, text: Option<String>, max_length: usize) -> Result<Option<String>, String> {
    let text = Vec::from_iter(text.iter().flat_map(|text| text.split_whitespace())).join(" ");
    if text.is_empty() {
        return Ok(None);
    }
    if text.chars().count() > max_length || text.contains(char::is_control) || !text.contains(char::is_alphanumeric) {
        return Err(format!("{field} must have a letter, at most {max_length} characters and no control characters"));
    }
    Ok(Some(text))
}

fn normalize_code(field: &str, text: Option<String>) -> Result<Option<String>, String> {
    let is_separator = |character: char| character.is_whitespace() || "-.".contains(character);
    let code = text.unwrap_or_default().replace(is_separator, "").to_ascii_uppercase();
    if code.len() > MAX_CODE_LENGTH || !code.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return Err(format!("{field} must have at most {MAX_CODE_LENGTH} letters A to Z and digits"));
    }
    Ok(Some(code).filter(|code| !code.is_empty()))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn normalize_json(mut fields: Value) -> Result<BankDetails, String> {
        fields.as_object_mut().unwrap().entry("holder").or_insert(" Mill  Ltd".into());
        normalize_bank_details(serde_json::from_value(fields).unwrap())
    }

    #[test]
    fn accepts_printed_spellings() {
        let details =
            normalize_json(json!({"iban": "de89 3704\u{a0}0044 0532 0130 00", "bic": "", "town": " "})).unwrap();
        let iban = Some("DE89370400440532013000".into());
        assert_eq!(details, BankDetails { holder: "Mill Ltd".into(), iban, ..BankDetails::default() });
        let details = normalize_json(json!({"account_number": "0012 3456", "bank_code": "20-00-00"})).unwrap();
        assert_eq!([details.account_number.unwrap(), details.bank_code.unwrap()], ["00123456", "200000"]);
    }

    #[test]
    fn names_the_invalid_field() {
        let iban = "DE89370400440532013000";
        for (fields, expected_text) in [
            (json!({"iban": "DE89370400440532013001"}), "checksum"),
            (json!({"iban": "DE5137040044053201300"}), "iban DE51"),
            (json!({"iban": iban, "bic": "COBA1EFF"}), "bic"),
            (json!({"iban": iban, "bic": "COBADÉFF"}), "bic"),
            (json!({"iban": iban, "account_number": "1"}), "either"),
            (json!({}), "either"),
            (json!({"account_number": "1"}), "needs bank_code"),
            (json!({"account_number": "=1+1", "bank_code": "1"}), "account_number"),
            (json!({"iban": iban, "town": "Köln"}), "both"),
            (json!({"iban": iban, "town": "Köln", "country": "DEU"}), "country DEU"),
            (json!({"iban": iban, "holder": ""}), "holder"),
            (json!({"iban": iban, "holder": "M".repeat(71)}), "holder"),
        ] {
            let message = normalize_json(fields).unwrap_err();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
