//! Money in minor units.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg, Sub, SubAssign};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A signed amount in hundredths of the currency unit. JSON and CSV carry it as a decimal string.
///
/// Every amount that enters a log is at most [`Amount::MAX`], and limits bound every balance, so the operators
/// cannot overflow on validated values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Amount(pub i64);

impl Amount {
    /// No money.
    pub const ZERO: Self = Self(0);
    /// The largest document amount or limit: one trillion units. The sum over 90,000 trustlines fits in an `i64`.
    pub const MAX: Self = Self(100_000_000_000_000);

    /// Returns the absolute value.
    pub fn abs(self) -> Self {
        Self(self.0.saturating_abs())
    }

    /// Returns the sum of `amounts`, whose absolute value stays at most [`Amount::MAX`] after each addition.
    pub fn sum_capped(amounts: impl IntoIterator<Item = Self>) -> Self {
        amounts.into_iter().fold(Self::ZERO, |sum, amount| (sum + amount).clamp(-Self::MAX, Self::MAX))
    }

    /// Returns whether the amount is above zero and at most [`Amount::MAX`].
    pub fn is_positive_in_range(self) -> bool {
        Self::ZERO < self && self <= Self::MAX
    }

    /// Deserializes the decimal string of a sum, which may exceed [`Amount::MAX`].
    pub fn deserialize_total<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse_decimal(&String::deserialize(deserializer)?, Self(i64::MAX)).map_err(serde::de::Error::custom)
    }

    /// Parses `text` from a format in which a point is known to separate decimals, so that `1.500` is 1.50.
    pub fn parse_with_decimal_point(text: &str) -> Result<Self, ParseAmountError> {
        Self::parse_decimal(text, Self::MAX)
    }

    fn parse_decimal(text: &str, max_magnitude: Self) -> Result<Self, ParseAmountError> {
        let (sign, digits) = text.strip_prefix('-').map_or((1, text), |digits| (-1, digits));
        let (units, fraction) = digits.split_once('.').unwrap_or((digits, "0"));
        if [units, fraction].iter().any(|part| part.is_empty() || !part.bytes().all(|byte| byte.is_ascii_digit())) {
            return Err(ParseAmountError::Syntax(text.into()));
        }
        let fraction = fraction.trim_end_matches('0');
        if fraction.len() > 2 {
            return Err(ParseAmountError::Precision(text.into()));
        }
        match format!("{units}{fraction:0<2}").parse::<i64>() {
            Ok(value) if value <= max_magnitude.0 => Ok(Self(sign * value)),
            _ => Err(ParseAmountError::Range(text.into())),
        }
    }
}

/// Why a string is not an [`Amount`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseAmountError {
    /// The string is not digits with an optional sign and decimal point.
    #[error("amount {0:?} is not a decimal number such as 1240.50")]
    Syntax(String),
    /// A digit after the second decimal place is not zero.
    #[error("amount {0:?} has more than two decimal places")]
    Precision(String),
    /// The point may separate thousands, as in `1.500`.
    #[error(
        "amount {0:?} is ambiguous, as the point may mark thousands or decimals; write no thousands separator, and at most two decimal places"
    )]
    Ambiguous(String),
    /// The absolute value is above [`Amount::MAX`].
    #[error("amount {0:?} exceeds the maximum of {max}", max = Amount::MAX)]
    Range(String),
}

impl FromStr for Amount {
    type Err = ParseAmountError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let amount = Self::parse_with_decimal_point(text)?;
        match text.trim_start_matches('-').split_once('.') {
            Some((units, fraction)) if units.len() <= 3 && !units.starts_with('0') && fraction.len() == 3 => {
                Err(ParseAmountError::Ambiguous(text.into()))
            }
            _ => Ok(amount),
        }
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let magnitude = self.0.unsigned_abs();
        formatter.pad_integral(self.0 >= 0, "", &format!("{}.{:02}", magnitude / 100, magnitude % 100))
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { serializer.serialize_i64(self.0) }
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            i64::deserialize(deserializer).map(Self)
        }
    }
}

// Limits bound each balance, but not a sum of documents. Such a sum saturates, so it never changes its sign.
impl Add for Amount {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Sub for Amount {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl Neg for Amount {
    type Output = Self;
    fn neg(self) -> Self {
        Self(self.0.saturating_neg())
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_saturate() {
        let total: Amount = std::iter::repeat_n(Amount::MAX, 100_000).sum();
        assert_eq!((total, -total - total), (Amount(i64::MAX), Amount(i64::MIN)));
    }

    #[test]
    fn parses_and_formats_decimals() {
        for (text, minor_units, formatted) in
            [("12", 1200, "12.00"), ("0.5", 50, "0.50"), ("-0.07", -7, "-0.07"), ("3.1000", 310, "3.10")]
        {
            assert_eq!(text.parse(), Ok(Amount(minor_units)));
            assert_eq!(Amount(minor_units).to_string(), formatted);
        }
    }

    #[test]
    fn rejects_malformed_amounts() {
        for text in ["", "-", "1.", ".5", "1,00", "1e3", "+1", "1.2.3"] {
            assert_eq!(text.parse::<Amount>(), Err(ParseAmountError::Syntax(text.into())));
        }
        for text in ["1.500", "-12.000", "999.990"] {
            assert_eq!(text.parse::<Amount>(), Err(ParseAmountError::Ambiguous(text.into())));
        }
        assert!(matches!("1.005".parse::<Amount>(), Err(ParseAmountError::Precision(_))));
        assert!(matches!("99999999999999999999".parse::<Amount>(), Err(ParseAmountError::Range(_))));
    }
}
