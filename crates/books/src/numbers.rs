//! Document numbers that are spelled in several ways, or that restart each year.

use crate::table::fold_case;

/// Cyrillic and Greek letters, and the Latin ones whose capitals look the same.
const HOMOGLYPHS: [&str; 2] = ["авеікмнорстухαβεζηικμνορτυχ", "abeikmhopctyxabezhikmnoptyx"];

/// Returns the form that look-alike numbers share: the runs of letters and of digits, without letter case, leading
/// zeros and the suffix of [`append_year`]. So `INV-0417` equals `inv 417`, but `1-23` differs from `12-3`.
pub fn get_number_key(number: &str) -> String {
    let number = fold_case(remove_year(number));
    let number = remove_numeric_format(&number).unwrap_or(number);
    let characters: Vec<char> = number.chars().map(convert_to_latin).collect();
    let classify = |character: &char| (character.is_alphanumeric(), character.is_ascii_digit());
    let mut key = String::with_capacity(number.len());
    for run in characters.chunk_by(|first, second| classify(first) == classify(second)) {
        if run[0].is_alphanumeric() {
            let zero_count = run[..run.len() - 1].iter().take_while(|character| **character == '0').count();
            key.extend((!key.is_empty()).then_some(' '));
            key.extend(&run[zero_count..]);
        }
    }
    if key.is_empty() { number } else { key }
}

fn convert_to_latin(character: char) -> char {
    let mut pairs = HOMOGLYPHS[0].chars().zip(HOMOGLYPHS[1].chars()).take_while(|_| !character.is_ascii());
    pairs.find(|(letter, _)| *letter == character).map_or(character, |(_, latin)| latin)
}

/// Returns the form that the number key `key` has in the series of `series_key`, if one of the two lacks a prefix of
/// the other. So `417` is `inv 417` beside `inv 9`, and `inv 417` is `417` beside `9`.
pub(crate) fn convert_to_series(key: &str, series_key: &str) -> Option<String> {
    let [prefix, series_prefix] = [key, series_key].map(|key| key.trim_end_matches(|character| character != ' '));
    let is_abbreviated =
        prefix != series_prefix && (prefix.ends_with(series_prefix) || series_prefix.ends_with(prefix));
    is_abbreviated.then(|| format!("{series_prefix}{}", &key[prefix.len()..]))
}

/// Returns the number under which a document is saved if an earlier year has used its own.
pub(crate) fn append_year(number: &str, year: i16) -> String {
    format!("{number} ({year})")
}

/// Returns a saved number as the accounting program spells it, without the suffix that tells two years apart.
pub(crate) fn remove_year(number: &str) -> &str {
    let is_year = |text: &str| text.len() == 4 && text.bytes().all(|byte| byte.is_ascii_digit());
    let parts = number.strip_suffix(')').and_then(|rest| rest.rsplit_once(" ("));
    parts.filter(|(_, year)| is_year(year)).map_or(number, |(number, _)| number)
}

/// Returns the digits of an integer that a spreadsheet has formatted, as in `417.0` or `10,417`.
fn remove_numeric_format(number: &str) -> Option<String> {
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
