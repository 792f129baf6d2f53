//! Amounts as spreadsheets and accounting programs spell them.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
use sinbrook_protocol::amount::ParseAmountError;

use super::currency::find_currency;

const MINUS_SIGNS: [char; 3] = ['-', '\u{2212}', '\u{2013}'];

/// The character between the units and the fraction. The other one may separate thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DecimalSeparator {
    /// `1,240.50`
    Point,
    /// `1.240,50`
    Comma,
}

impl DecimalSeparator {
    /// Returns the separator that `text` must have, if only one makes it a number.
    pub fn infer(text: &str) -> Option<Self> {
        match [Self::Point, Self::Comma].map(|separator| remove_formatting(text, separator)) {
            [Some(_), None] => Some(Self::Point),
            [None, Some(_)] => Some(Self::Comma),
            _ => None,
        }
    }
}

/// Why a cell is not an amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecimalError {
    /// The value depends on the [`DecimalSeparator`].
    #[error("amount {0:?} is ambiguous, as the separator may mark thousands or decimals; write two decimal places")]
    Ambiguous(String),
    /// It is no valid amount.
    #[error(transparent)]
    Invalid(#[from] ParseAmountError),
}

/// Parses an amount that may have thousands separators, a currency, and parentheses or a trailing minus sign.
///
/// Without a `separator`, a value such as `1,240` is an error.
pub fn parse_decimal(text: &str, separator: Option<DecimalSeparator>) -> Result<Amount, DecimalError> {
    // Most cells need no conversion.
    if separator != Some(DecimalSeparator::Comma)
        && has_two_decimals(text)
        && text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
        && let Ok(amount) = text.parse()
    {
        return Ok(amount);
    }
    let canonical = match separator {
        Some(separator) => remove_formatting(text, separator),
        None => match [DecimalSeparator::Point, DecimalSeparator::Comma].map(|guess| remove_formatting(text, guess)) {
            [Some(point), Some(comma)] if point != comma => return Err(DecimalError::Ambiguous(text.into())),
            [point, comma] => point.or(comma),
        },
    };
    Ok(Amount::parse_with_decimal_point(&canonical.ok_or_else(|| ParseAmountError::Syntax(text.into()))?)?)
}

/// Returns whether `text` ends with a separator and two digits, as an amount in a fixed format does.
pub(crate) fn has_two_decimals(text: &str) -> bool {
    matches!(text.as_bytes(), [.., b'.' | b',', b'0'..=b'9', b'0'..=b'9'])
}

/// Returns `text` in the form `-1240.5`, or `None` if it is no number with this `separator`.
fn remove_formatting(text: &str, separator: DecimalSeparator) -> Option<String> {
    let (decimal_mark, group_mark) = match separator {
        DecimalSeparator::Point => ('.', ','),
        DecimalSeparator::Comma => (',', '.'),
    };
    let text = text.replacen(find_currency(text).unwrap_or_default(), "", 1);
    let text = text.trim();
    // The dash in `1.240,-` stands for the fraction, and is no sign.
    let text = text.strip_suffix(MINUS_SIGNS).filter(|rest| rest.ends_with(['.', ','])).unwrap_or(text);
    let negated = (text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')))
        .or_else(|| text.strip_prefix(MINUS_SIGNS))
        .or_else(|| text.strip_suffix(MINUS_SIGNS));
    let digits = negated.unwrap_or_else(|| text.strip_prefix('+').unwrap_or(text)).trim();
    let (units, fraction) = digits.split_once(decimal_mark).unwrap_or((digits, ""));

    let groups: Vec<&str> =
        units.split(|mark: char| [group_mark, '\'', '’'].contains(&mark) || mark.is_whitespace()).collect();
    let is_grouping_valid = match groups.as_slice() {
        // Inner groups of two digits are the Indian form, 1,24,000.
        [first, inner @ .., last] => {
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && inner.iter().all(|group| (2..=3).contains(&group.len()))
                && last.len() == 3
        }
        _ => !(units.is_empty() && fraction.is_empty()),
    };
    let has_only_digits = groups.iter().chain([&fraction]).all(|part| part.bytes().all(|byte| byte.is_ascii_digit()));
    let sign = if negated.is_some() { "-" } else { "" };
    (is_grouping_valid && has_only_digits).then(|| format!("{sign}{:0>1}.{fraction:0<1}", groups.concat()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_unambiguous_spellings() {
        for text in ["1240.5", "1240,50", "$1,240.50", "1.240,50 €", "1\u{a0}240,5", "1'240.50", "+1240.500"] {
            assert_eq!(parse_decimal(text, None), Ok(Amount(124_050)), "{text}");
        }
        for text in ["-0.50", "(0.50)", "-$.50", "$-0.50", "($0.50)", "0,50-", "\u{2212}0.500"] {
            assert_eq!(parse_decimal(text, None), Ok(Amount(-50)), "{text}");
        }
        assert_eq!(parse_decimal("1,24,000", None), Ok(Amount(12_400_000)));
    }

    #[test]
    fn parses_an_amount_beside_a_currency() {
        for currency in ["kr", "kr.", "zł", "Kč", "R", "₹", "A$", "US$", "R$", "Fr.", "CHF"] {
            for text in [format!("1 240,50 {currency}"), format!("{currency}1,240.50"), format!("{currency} 1240.5")] {
                assert_eq!((parse_decimal(&text, None), find_currency(&text)), (Ok(Amount(124_050)), Some(currency)));
            }
        }
    }

    #[test]
    fn reads_a_dash_after_the_separator_as_a_zero_fraction() {
        for text in ["1.240,-", "1240,- Kč", "Fr. 1'240.\u{2013}"] {
            assert_eq!(parse_decimal(text, None), Ok(Amount(124_000)), "{text}");
        }
    }

    #[test]
    fn requires_a_separator_for_three_trailing_digits() {
        assert_eq!(parse_decimal("1,240", None), Err(DecimalError::Ambiguous("1,240".into())));
        assert_eq!(parse_decimal("1,240", Some(DecimalSeparator::Point)), Ok(Amount(124_000)));
        assert_eq!(parse_decimal("1,240", Some(DecimalSeparator::Comma)), Ok(Amount(124)));
        let inferred = ["1,240", "12", "1,24", "1,240.00"].map(DecimalSeparator::infer);
        assert_eq!(inferred, [None, None, Some(DecimalSeparator::Comma), Some(DecimalSeparator::Point)]);
    }

    #[test]
    fn rejects_other_text() {
        for text in ["", "-", ".", "n/a", "1.2E+11", "1,2,3", "12 50", "--1", "(-1)", "0.125", "1.240.5", "5k", "5 CR"]
        {
            assert!(matches!(parse_decimal(text, None), Err(DecimalError::Invalid(_))), "{text}");
        }
        assert!(parse_decimal("12,50", Some(DecimalSeparator::Point)).is_err());
    }
}
