//! Checks bank details as people type them, and gives them the spelling of a payment file.

use iban::{Iban, IbanLike};
use sinbrook_protocol::ledger::BankDetails;

/// The limits of ISO 20022 and of the SEPA rulebook.
const MAX_HOLDER_LENGTH: usize = 70;
const MAX_TOWN_LENGTH: usize = 35;
const MAX_CODE_LENGTH: usize = 34;

/// The codes that ISO 3166 assigns, and XK, which banks use for Kosovo.
const COUNTRY_CODES: &str = "AD AE AF AG AI AL AM AO AQ AR AS AT AU AW AX AZ BA BB BD BE BF BG BH BI BJ BL BM BN BO BQ \
    BR BS BT BV BW BY BZ CA CC CD CF CG CH CI CK CL CM CN CO CR CU CV CW CX CY CZ DE DJ DK DM DO DZ EC EE EG EH ER ES ET \
    FI FJ FK FM FO FR GA GB GD GE GF GG GH GI GL GM GN GP GQ GR GS GT GU GW GY HK HM HN HR HT HU ID IE IL IM IN IO IQ IR \
    IS IT JE JM JO JP KE KG KH KI KM KN KP KR KW KY KZ LA LB LC LI LK LR LS LT LU LV LY MA MC MD ME MF MG MH MK ML MM MN \
    MO MP MQ MR MS MT MU MV MW MX MY MZ NA NC NE NF NG NI NL NO NP NR NU NZ OM PA PE PF PG PH PK PL PM PN PR PS PT PW PY \
    QA RE RO RS RU RW SA SB SC SD SE SG SH SI SJ SK SL SM SN SO SR SS ST SV SX SY SZ TC TD TF TG TH TJ TK TL TM TN TO TR \
    TT TV TW TZ UA UG UM US UY UZ VA VC VE VG VI VN VU WF WS XK YE YT ZA ZM ZW";
const EEA_CODES: &str = "AT BE BG CY CZ DE DK EE ES FI FR GR HR HU IE IS IT LI LT LU LV MT NL NO PL PT RO SE SI SK";

/// Returns whether `details` has an IBAN outside the EEA, and not the address that banks require for a transfer to it.
pub fn lacks_address(details: &BankDetails) -> bool {
    let is_outside = |iban: &String| !EEA_CODES.split(' ').any(|code| iban.starts_with(code));
    details.town.is_none() && details.iban.as_ref().is_some_and(is_outside)
}

/// Returns `details` without spaces in its codes and without empty fields, or the first field that is invalid.
pub fn normalize_bank_details(details: BankDetails) -> Result<BankDetails, String> {
    let BankDetails { holder, iban, bic, account_number, bank_code, town, country } = details;
    let details = BankDetails {
        holder: normalize_text("holder", Some(holder), MAX_HOLDER_LENGTH)?.ok_or("holder is empty")?,
        iban: normalize_code("iban", iban)?.map(parse_iban).transpose()?,
        bic: normalize_code("bic", bic)?,
        account_number: normalize_account_number(account_number)?,
        bank_code: normalize_code("bank_code", bank_code)?,
        town: normalize_text("town", town, MAX_TOWN_LENGTH)?,
        country: normalize_code("country", country)?,
    };
    let is_country = |code: &str| COUNTRY_CODES.split(' ').any(|other| other == code);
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
    // Such an account takes only the reference of a QR-bill, which a run does not have.
    if matches!(iban.country_code(), "CH" | "LI") && matches!(iban.electronic_str().get(4..6), Some("30" | "31")) {
        return Err(format!("iban {text} is a QR-IBAN, which takes no transfer with a text; give the ordinary IBAN"));
    }
    Ok(iban.electronic_str().into())
}

/// Keeps each hyphen between two parts. A Czech or Slovak number without the one after its prefix is another account.
fn normalize_account_number(text: Option<String>) -> Result<Option<String>, String> {
    normalize_code("account_number", text.clone())?;
    let parts =
        text.iter().flat_map(|text| text.split('-')).map(|part| normalize_code("account_number", Some(part.into())));
    let number = Vec::from_iter(parts.flatten().flatten()).join("-");
    if number.len() > MAX_CODE_LENGTH {
        return Err(format!("account_number must have at most {MAX_CODE_LENGTH} characters"));
    }
    Ok(Some(number).filter(|number| !number.is_empty()))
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
        let details = normalize_json(json!({"account_number": "-19 - 123 457", "bank_code": "0800"})).unwrap();
        assert_eq!(details.account_number.unwrap(), "19-123457", "bug 10709");
    }

    #[test]
    fn requires_an_address_only_outside_the_eea() {
        let swiss_iban = "CH5800791123000889012";
        assert!(lacks_address(&normalize_json(json!({"iban": swiss_iban})).unwrap()));
        assert!(!lacks_address(&normalize_json(json!({"iban": swiss_iban, "town": "Bern", "country": "ch"})).unwrap()));
        assert!(!lacks_address(&normalize_json(json!({"iban": "DE89370400440532013000"})).unwrap()));
        assert_eq!(COUNTRY_CODES.split(' ').count(), 250);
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
            (json!({"iban": iban, "town": "York", "country": "UK"}), "country UK"),
            (json!({"iban": "CH4431999123000889012"}), "QR-IBAN"),
            (json!({"iban": iban, "holder": ""}), "holder"),
            (json!({"iban": iban, "holder": "M".repeat(71)}), "holder"),
        ] {
            let message = normalize_json(fields).unwrap_err();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
