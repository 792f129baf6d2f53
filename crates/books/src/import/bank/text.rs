//! Finds document numbers in the text of a bank transfer.

use std::collections::HashSet;
use std::convert::Infallible;

use crate::import::vocabulary::VOCABULARY;
use crate::numbers::get_number_key;

/// The most words that one number has, as in `INV 2027 / 17`.
const MAX_NUMBER_WORD_COUNT: usize = 4;
/// A longer word is not searched for numbers that a bank has joined to other text. SEPA texts have 140 characters.
const MAX_JOINED_WORD_BYTES: usize = 140;
/// The labels with which German banks join the parts of a SEPA text.
const SEPA_TAGS: [&str; 6] = ["EREF+", "KREF+", "MREF+", "CRED+", "SVWZ+", "ABWA+"];

/// How well a text shows that a phrase is a document number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Confidence {
    /// It is more likely a count, a day or a year.
    Low,
    /// It may be the number of something else, or a part of a longer one.
    Medium,
    /// It has letters or a label, or is the whole text.
    High,
}

/// Returns the number key of each phrase of `text` that may be a number.
pub fn list_number_keys(text: &str) -> HashSet<String> {
    let mut keys = HashSet::new();
    let Ok(_) = find_numbers::<(), Infallible>(text, |phrase| {
        keys.insert(get_number_key(phrase));
        Ok(Vec::new())
    });
    keys
}

/// Returns those of the keys that are not more likely a count, a day or a year, unless they are the whole text.
pub fn list_clear_number_keys(text: &str) -> HashSet<String> {
    let mut keys = list_number_keys(text);
    keys.retain(|key| rate_number(key, "", false) > Confidence::Low);
    keys.extend(text.split(", ").map(get_number_key));
    keys
}

/// Returns the results of `look_up` for the phrases of `text` that it knows.
///
/// A phrase consists of whole words, so `1` is found neither in `INV-1` nor in a date, and the longest one wins.
pub(super) fn find_numbers<T, E>(
    text: &str,
    mut look_up: impl FnMut(&str) -> Result<Vec<T>, E>,
) -> Result<Vec<(T, Confidence)>, E> {
    let text = SEPA_TAGS.iter().fold(text.to_owned(), |text, tag| text.replace(tag, " "));
    let words: Vec<_> = split_words(&text).collect();
    let (mut results, mut index) = (Vec::new(), 0);
    'words: while let Some(word) = words.get(index) {
        let (previous, rest) = (words[..index].last().copied().unwrap_or(","), &words[index..]);
        let counts = (1..=rest.len().min(MAX_NUMBER_WORD_COUNT)).rev();
        let phrases = counts.map(|count| (count, previous, rest[..count].join(" ")));
        for (count, label, phrase) in phrases.chain(split_label(word).map(|(label, number)| (1, label, number.into())))
        {
            let number = phrase.trim_end_matches([',', ';']);
            let is_date = is_year(number) && VOCABULARY.find_month(label).is_some();
            let is_prose = count > 1 && !number.contains(char::is_numeric);
            let found = if is_date || is_prose || number.contains([',', ';']) { Vec::new() } else { look_up(number)? };
            if !found.is_empty() {
                let is_alone = label.ends_with([',', ';']) && (number != phrase || count == rest.len());
                results.extend(found.into_iter().map(|item| (item, rate_number(number, label, is_alone))));
                index += count;
                continue 'words;
            }
        }
        for part in list_joined_numbers(word.trim_end_matches([',', ';']))
            .into_iter()
            .filter(|part| rate_number(part, "", false) > Confidence::Low)
        {
            results.extend(look_up(part)?.into_iter().map(|item| (item, Confidence::Medium)));
        }
        index += 1;
    }
    Ok(results)
}

fn rate_number(number: &str, label: &str, is_alone: bool) -> Confidence {
    match () {
        () if number.len() < 3 => Confidence::Low,
        () if VOCABULARY.words.number_prefixes.contains(label) => Confidence::High,
        () if is_year(number) => Confidence::Low,
        () if is_alone || number.contains(char::is_alphabetic) || VOCABULARY.words.instalments.contains(label) => {
            Confidence::High
        }
        () => Confidence::Medium,
    }
}

fn is_year(number: &str) -> bool {
    let digits = number.trim_matches(|character: char| !character.is_alphanumeric());
    digits.len() == 4 && digits.parse().is_ok_and(|year: u16| (2000..2100).contains(&year))
}

/// Returns the parts of `word` between slashes, those that lead from letters to digits, as in `FlourINV-7INV-8`, and
/// the end of a list such as `INV-417-418`.
fn list_joined_numbers(word: &str) -> Vec<&str> {
    if word.len() > MAX_JOINED_WORD_BYTES {
        return Vec::new();
    }
    let (mut starts, mut ends, mut previous) = (Vec::new(), Vec::new(), ' ');
    for (index, character) in word.char_indices().chain([(word.len(), ' ')]) {
        let is_capital = previous.is_lowercase() && character.is_uppercase();
        starts.extend((is_capital || (character.is_alphabetic() && !previous.is_alphabetic())).then_some(index));
        // In a text of capitals, a prefix such as `INV` is the end of a run of letters.
        if previous.is_alphabetic()
            && !character.is_alphabetic()
            && starts.last().is_some_and(|start| start + 3 < index)
        {
            starts.push(word.floor_char_boundary(index - 3));
        }
        ends.extend((previous.is_ascii_digit() && !character.is_ascii_digit()).then_some(index));
        previous = character;
    }
    let list_parts =
        |start: usize| ends.iter().filter(move |end| **end > start).take(3).map(move |end| &word[start..*end]);
    let list_end = word.rsplit_once('-').filter(|(start, end)| {
        start.rsplit('-').next().is_some_and(|first| first.len() == end.len() && first.get(..2) == end.get(..2))
    });
    let parts = starts.into_iter().flat_map(list_parts).chain(word.split('/')).chain(list_end.map(|(_, end)| end));
    parts.filter(|part| *part != word && part.contains(char::is_numeric)).collect()
}

/// Splits at white space and after list separators. A comma before two last digits is a decimal separator.
fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| character.is_whitespace() || "+:".contains(character)).flat_map(|word| {
        let fraction = word.trim_end_matches([',', '.']).rsplit_once(',').map_or("", |(_, fraction)| fraction);
        let is_amount = fraction.len() == 2 && fraction.bytes().all(|byte| byte.is_ascii_digit());
        word.split_inclusive(move |character| character == ';' || (character == ',' && !is_amount))
    })
}

/// Splits a word such as `Inv.417`. In `INV-417` the letters may belong to another series of numbers.
fn split_label(word: &str) -> Option<(&str, &str)> {
    word.rsplit_once(['.', '#']).filter(|(label, _)| VOCABULARY.words.number_prefixes.contains(label))
}
