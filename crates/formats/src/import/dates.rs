//! Dates as spreadsheets and accounting programs spell them.

use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use super::vocabulary::VOCABULARY;

/// The order of a numeric date that ends with the year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DateOrder {
    /// `31/01/2027`
    DayFirst,
    /// `01/31/2027`
    MonthFirst,
}

impl DateOrder {
    /// Returns the order that `text` must have, if only one makes it a date.
    ///
    /// A two-digit year proves nothing, because it may also come first.
    pub(super) fn infer(text: &str) -> Option<Self> {
        split_parts(text).nth(2).filter(|year| year.len() == 4)?;
        match [Self::DayFirst, Self::MonthFirst].map(|order| parse_with_order(text, order)) {
            [Some(_), None] => Some(Self::DayFirst),
            [None, Some(_)] => Some(Self::MonthFirst),
            _ => None,
        }
    }
}

/// Why a cell is not a date.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum DateError {
    #[error(
        "date {0:?} is ambiguous, as the day, the month or a two-digit year may come first; \
         set the option date-order to day-first or month-first"
    )]
    Ambiguous(String),
    #[error("{0:?} is not a {1}date in the years 1900 to 2999; write it as 2027-01-31")]
    Invalid(String, &'static str),
}

/// Parses a date, ignoring a time after it. Without an `order`, the date must be the same in both orders.
pub(super) fn parse_date(text: &str, order: Option<DateOrder>) -> Result<Date, DateError> {
    let (date, order_name) = match order {
        Some(DateOrder::DayFirst) => (parse_with_order(text, DateOrder::DayFirst), "day-first "),
        Some(DateOrder::MonthFirst) => (parse_with_order(text, DateOrder::MonthFirst), "month-first "),
        None => match [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| parse_with_order(text, order)) {
            [first, second] if first == second => (first, ""),
            _ => return Err(DateError::Ambiguous(text.into())),
        },
    };
    date.ok_or_else(|| DateError::Invalid(text.into(), order_name))
}

/// Returns whether `text` is a date in either order.
pub fn is_date(text: &str) -> bool {
    !matches!(parse_date(text, None), Err(DateError::Invalid(..)))
}

/// Returns whether all of `text` is a date as a note spells it: in either order, also as `3rd Jan` or without a year.
pub(super) fn is_informal_date(text: &str) -> bool {
    let remove_ordinal_suffix = |part| {
        let mut days = ["st", "nd", "rd", "th"].into_iter().filter_map(|suffix| str::strip_suffix(part, suffix));
        days.find(|day| day.ends_with(char::is_numeric)).unwrap_or(part)
    };
    match split_parts(text).map(remove_ordinal_suffix).collect::<Vec<_>>()[..] {
        [first, second] => is_date(&format!("{first} {second} 2000")),
        [first, second, third] => is_date(&format!("{first} {second} {third}")),
        _ => false,
    }
}

fn split_parts(text: &str) -> impl Iterator<Item = &str> {
    text.split([' ', '-', '/', '.', ',', '+']).filter(|part| !part.is_empty())
}

fn parse_with_order(text: &str, order: DateOrder) -> Option<Date> {
    if let [b'1' | b'2', _, _, _, b'-', _, _, b'-', _, _] = text.as_bytes()
        && let Ok(date) = text.parse::<Date>()
    {
        return Some(date).filter(|date| date.year() >= 1900);
    }
    let (year, month, day) = match split_parts(text).take(3).collect::<Vec<_>>()[..] {
        [compact] if compact.len() == 8 => (compact.get(..4)?, compact.get(4..6)?, compact.get(6..)?),
        [year, month, day] if year.len() == 4 && find_month_name(year).is_none() => {
            (year, month, day.split(['T', 'Z']).next()?)
        }
        [month, day, year] if find_month_name(month).is_some() => (year, month, day),
        [day, month, year] if find_month_name(month).is_some() || order == DateOrder::DayFirst => (year, month, day),
        [month, day, year] => (year, month, day),
        _ => return None,
    };
    let century = if year.len() == 2 { 2000 } else { 0 };
    let year = year.parse::<i16>().ok().map(|year| century + year).filter(|year| (1900..3000).contains(year))?;
    Date::new(year, find_month_name(month).or_else(|| month.parse().ok())?, day.parse().ok()?).ok()
}

fn find_month_name(text: &str) -> Option<i8> {
    text.starts_with(char::is_alphabetic).then(|| VOCABULARY.find_month(text)).flatten()
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    #[test]
    fn parses_spellings_that_need_no_order() {
        for text in [
            "2027-06-02",
            "2027/6/2",
            "20270602",
            "2027-06-02 00:00:00",
            "2027-06-02T23:30:00-05:00",
            "2027-06-02Z",
            "2027-06-02+01:00",
            "2 Jun 2027",
            "02-JUN-27",
            "June 2, 2027",
            "2. Juni 2027",
            "2 juin 2027",
        ] {
            assert_eq!(parse_date(text, None), Ok(date(2027, 6, 2)), "{text}");
        }
        assert_eq!(parse_date("03/03/2027", None), Ok(date(2027, 3, 3)));
    }

    #[test]
    fn requires_an_order_for_numeric_dates() {
        assert_eq!(parse_date("01.02.2027", None), Err(DateError::Ambiguous("01.02.2027".into())));
        assert_eq!(parse_date("01.02.2027", Some(DateOrder::DayFirst)), Ok(date(2027, 2, 1)));
        assert_eq!(parse_date("1/2/27", Some(DateOrder::MonthFirst)), Ok(date(2027, 1, 2)));
        let inferred = ["13/01/2027", "01/13/2027", "01/02/2027", "27/01/02", "13 Jan 2027"].map(DateOrder::infer);
        assert_eq!(inferred, [Some(DateOrder::DayFirst), Some(DateOrder::MonthFirst), None, None, None]);
    }

    #[test]
    fn rejects_other_text() {
        for text in ["46030", "2027-02-30", "0001-01-01", "next week", "1/2", "éééé", "1 ju 2027", "1/2/32767"] {
            assert_eq!(parse_date(text, None), Err(DateError::Invalid(text.into(), "")));
        }
    }
}
