//! The spellings of one invoice or credit note number.
//!
//! A store indexes the result of [`get_number_key`], so changing that needs a new storage format.

use std::borrow::Cow;

use unicode_normalization::UnicodeNormalization;

use crate::{DocumentKey, DocumentKind};

/// Cyrillic and Greek letters, and the Latin ones whose capitals look the same.
const HOMOGLYPHS: [&str; 2] = ["авеікмнорстухαβεζηικμνορτυχ", "abeikmhopctyxabezhikmnoptyx"];

/// Returns the form that look-alike numbers share: the runs of letters and of digits, without letter case, leading
/// zeros and the suffix of [`remove_year`]. So `INV-0417` equals `inv 417`, but `1-23` differs from `12-3`.
pub fn get_number_key(number: &str) -> String {
    let number = remove_year(number);
    let number = if number.is_ascii() { Cow::from(number) } else { fold_case(number).into() };
    let number = remove_numeric_format(&number).map_or(number, Cow::from);
    let (mut key, mut last_class, mut run_start) = (String::with_capacity(number.len() + 4), None, 0);
    for character in number.chars().map(|character| convert_to_latin(character).to_ascii_lowercase()) {
        let class = character.is_alphanumeric().then_some(character.is_ascii_digit());
        if class.is_some() {
            if class != last_class {
                key.extend((!key.is_empty()).then_some(' '));
                run_start = key.len();
            } else if key[run_start..] == *"0" {
                key.pop();
            }
            key.push(character);
        }
        last_class = class;
    }
    if key.is_empty() { number.into() } else { key }
}

fn convert_to_latin(character: char) -> char {
    if character.is_ascii() {
        return character;
    }
    let mut pairs = HOMOGLYPHS[0].chars().zip(HOMOGLYPHS[1].chars());
    pairs.find(|(letter, _)| *letter == character).map_or(character, |(_, latin)| latin)
}

/// Returns the form in which numbers and account codes are compared: NFKC without letter case, so `MÜLLER` equals `müller`.
pub fn fold_case(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    text.nfkc().flat_map(char::to_uppercase).flat_map(char::to_lowercase).collect()
}

impl DocumentKind {
    /// Returns whether look-alike numbers name one document of this kind.
    pub fn has_spellings(self) -> bool {
        matches!(self, Self::Invoice | Self::CreditNote)
    }

    /// Returns the form that `number` shares with the other numbers of the same document of this kind.
    pub fn get_identity(self, number: &str) -> String {
        if self.has_spellings() { get_number_key(number) + &number[remove_year(number).len()..] } else { number.into() }
    }
}

impl DocumentKey {
    /// Returns the key under which a store lists the spellings of this number, if its kind has any.
    pub fn get_spelling_key(&self) -> Option<Self> {
        self.kind.has_spellings().then(|| Self { number: get_number_key(&self.number), ..*self })
    }
}

/// Returns a saved number as the accounting program spells it, without the suffix that tells two years apart.
pub fn remove_year(number: &str) -> &str {
    let is_year = |text: &str| text.len() == 4 && text.bytes().all(|byte| byte.is_ascii_digit());
    let parts = number.strip_suffix(')').and_then(|rest| rest.rsplit_once(" ("));
    parts.filter(|(_, year)| is_year(year)).map_or(number, |(number, _)| number)
}

/// Returns the digits of an integer that a spreadsheet has formatted, as in `417.0` or `10,417`.
fn remove_numeric_format(number: &str) -> Option<String> {
    if !number.bytes().all(|byte| byte.is_ascii_digit() || b".,".contains(&byte)) {
        return None;
    }
    let integer = [".0", ".00", ",0", ",00"].iter().find_map(|suffix| number.strip_suffix(suffix)).unwrap_or(number);
    let has_valid_groups = integer.split(',').skip(1).all(|group| group.len() == 3);
    (has_valid_groups && integer.bytes().all(|byte| byte.is_ascii_digit() || byte == b','))
        .then(|| integer.replace(',', ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_one_key_only_to_look_alike_numbers() {
        for number in ["0010417", "'10417", "#10417", "10417.0", "10,417", "１０４１７", "10417 (2027)"] {
            assert_eq!(get_number_key(number), "10417", "{number}");
        }
        assert_eq!(["INV-0417", "inv 417", "Inv\u{2013}417", "INV417"].map(get_number_key), ["inv 417"; 4]);
        assert_eq!(["\u{410}\u{41d}-7", "\u{391}\u{397}-7"].map(get_number_key), ["ah 7"; 2]);
        assert_eq!(["1-23", "12-3", "A-0", "4170", "--"].map(get_number_key), ["1 23", "12 3", "a 0", "4170", "--"]);
    }
}
