//! Finds document numbers in the text of a bank transfer.

use std::collections::HashSet;
use std::convert::Infallible;

use crate::import::dates::is_informal_date;
use crate::import::vocabulary::{VOCABULARY, WordList, fold_word};
use crate::numbers::get_number_key;
use crate::table::has_two_decimals;

/// The most words that one number has, as in `INV 2027 / 17`.
const MAX_NUMBER_WORD_COUNT: usize = 4;
/// A longer word is not searched for numbers that a bank has joined to other text. SEPA texts have 140 characters.
const MAX_JOINED_WORD_BYTES: usize = 140;
/// The longest label, such as `account number`, that is looked for before a number.
const MAX_LABEL_BYTES: usize = 16;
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
pub(super) fn list_number_keys(text: &str) -> HashSet<String> {
    let mut keys = HashSet::new();
    let Ok(_) = find_numbers::<(), Infallible>(text, |phrase| {
        keys.insert(get_number_key(phrase));
        Ok(Vec::new())
    });
    keys
}

/// Returns those of the keys that are not more likely a count, a day or a year, unless they are the whole text or have a
/// label such as `Ref`.
pub fn list_clear_number_keys(text: &str) -> HashSet<String> {
    let mut keys = list_number_keys(text);
    keys.retain(|key| rate_number(key, "", false) > Confidence::Low);
    keys.extend(text.split(", ").map(get_number_key));
    keys.extend(list_labelled_numbers(text).into_iter().map(get_number_key));
    keys
}

/// Returns the numbers that follow a label of a transfer, as in `Ref 17`, but not in `Order ref 17` or `Payment 1 of 3`.
fn list_labelled_numbers(text: &str) -> Vec<&str> {
    let words: Vec<_> = split_words(text)
        .flat_map(|word| split_label(word).map_or([word, ""], <[&str; 2]>::from))
        .filter(|word| word.contains(char::is_alphanumeric))
        .collect();
    let lists = &VOCABULARY.words;
    let is_labelled = |index: &usize| {
        let start = &words[..*index];
        let label_index = start.iter().rposition(|word| !lists.generic_numbers.contains(word)).unwrap_or_default();
        let other_labels = [&lists.number_prefixes, &lists.party_numbers, &lists.order_numbers];
        has_label(start, &lists.transfer_labels)
            && !other_labels.iter().any(|labels| has_label(&start[..label_index], labels))
            && (!is_year(words[*index]) || lists.references.contains(start[label_index]))
    };
    let is_complete = |index: &usize| {
        let is_invoice = |next: &&str| {
            lists.number_prefixes.contains(next)
                || (next.starts_with(char::is_alphabetic) && next.contains(char::is_numeric))
        };
        words[*index].ends_with([',', ';']) || words.get(index + 1).is_none_or(is_invoice)
    };
    let indexes = (1..words.len()).filter(|index| words[*index].contains(char::is_numeric));
    indexes.filter(is_complete).filter(is_labelled).map(|index| words[index]).collect()
}

/// Returns the results of `read_uncommitted` for the phrases of `text` that it knows.
///
/// A phrase consists of whole words, so `1` is found neither in `INV-1` nor in a date, and the longest one wins.
pub(super) fn find_numbers<T, E>(
    text: &str,
    mut read_uncommitted: impl FnMut(&str) -> Result<Vec<T>, E>,
) -> Result<Vec<(T, Confidence)>, E> {
    let text = SEPA_TAGS.iter().fold(text.to_owned(), |text, tag| text.replace(tag, " "));
    let words: Vec<_> = split_words(&text).collect();
    let (mut results, mut index) = (Vec::new(), 0);
    'words: while let Some(word) = words.get(index) {
        let (previous, rest) = (words[..index].last().copied().unwrap_or(","), &words[index..]);
        let counts = (1..=rest.len().min(MAX_NUMBER_WORD_COUNT)).rev();
        let phrases = counts.map(|count| (count, previous, rest[..count].join(" ")));
        let is_bare = !word.contains(char::is_alphabetic);
        let is_sales_invoice =
            is_bare && follows_sales_invoice_label(&words[..index]) && !has_next_number(&words, index);
        if is_bare && !is_sales_invoice && has_label(&words[..index], &VOCABULARY.words.party_numbers) {
            index += 1;
            continue;
        }
        let is_order = is_bare && has_label(&words[..index], &VOCABULARY.words.order_numbers);
        let max_confidence = if is_order || is_sales_invoice { Confidence::Medium } else { Confidence::High };
        let grouped_number = join_digit_groups(rest).map(|(count, number)| (count, previous, number));
        let labelled_number = split_label(word).map(|(label, number)| (1, label, number.into()));
        for (count, label, phrase) in grouped_number.into_iter().chain(phrases).chain(labelled_number) {
            let number = phrase.trim_end_matches([',', ';']);
            let is_date = is_year(number) && VOCABULARY.find_month(label).is_some();
            let is_prose = count > 1 && !number.contains(char::is_numeric);
            let found =
                if is_date || is_prose || number.contains([',', ';']) { Vec::new() } else { read_uncommitted(number)? };
            if !found.is_empty() {
                let is_alone = label.ends_with([',', ';']) && (number != phrase || count == rest.len());
                let confidence = rate_number(number, label, is_alone).min(max_confidence);
                results.extend(found.into_iter().map(|item| (item, confidence)));
                index += count;
                continue 'words;
            }
        }
        for part in list_joined_numbers(word.trim_end_matches([',', ';']))
            .into_iter()
            .filter(|part| rate_number(part, "", false) > Confidence::Low)
        {
            results.extend(read_uncommitted(part)?.into_iter().map(|item| (item, Confidence::Medium)));
        }
        index += 1;
    }
    Ok(results)
}

/// Returns whether `words` end with one of `labels`, which a word such as `no` may follow.
fn has_label(words: &[&str], labels: &WordList) -> bool {
    (1..=words.len().min(2)).any(|count| {
        let phrase = fold_word(&words[words.len() - count..].concat());
        let is_label = |(start, end): (&str, &str)| {
            labels.find_index(start).is_some()
                && (end.is_empty() || VOCABULARY.words.generic_numbers.find_index(end).is_some())
        };
        !words[words.len() - 1].ends_with([',', ';'])
            && (0..=phrase.len().min(MAX_LABEL_BYTES)).filter_map(|index| phrase.split_at_checked(index)).any(is_label)
    })
}

/// Returns whether `words` end with a label such as `Facture client` or `Fattura cliente n.`.
fn follows_sales_invoice_label(words: &[&str]) -> bool {
    let is_label = |pair: &[&str]| {
        !pair.iter().any(|word| word.ends_with([',', ';'])) && VOCABULARY.words.sales_invoices.contains(&pair.concat())
    };
    let ends_with_no =
        words.last().is_some_and(|word| fold_word(word) == "n" || VOCABULARY.words.generic_numbers.contains(word));
    words[..words.len() - usize::from(ends_with_no)].last_chunk::<2>().is_some_and(|pair| is_label(pair))
}

/// Returns whether another number closely follows the one at `index`, which is then the customer's, as in
/// `Facture client 17 n 1002`.
fn has_next_number(words: &[&str], index: usize) -> bool {
    (index + 1..words.len()).take(MAX_NUMBER_WORD_COUNT).any(|index| {
        let word = words[index].trim_end_matches([',', ';']);
        word.contains(char::is_numeric)
            && rate_number(word, "", false) > Confidence::Low
            && !(is_informal_date(word) || has_two_decimals(word) || follows_sales_invoice_label(&words[..index]))
    })
}

/// Returns how many of `words` are a number with a thousands separator, such as `1,041`, and that number without it.
fn join_digit_groups(words: &[&str]) -> Option<(usize, String)> {
    let (count, start, end) = match *words {
        // No space follows that comma.
        [first, second, ..] if first.ends_with(',') && first.as_bytes().as_ptr_range().end == second.as_ptr() => {
            (2, &first[..first.len() - 1], second)
        }
        _ => words.first()?.split_once(['.', '\'']).map(|(start, end)| (1, start, end))?,
    };
    let is_digit = |character: char| character.is_ascii_digit();
    let (start_count, end_digits) =
        (start.len() - start.trim_end_matches(is_digit).len(), end.trim_end_matches([',', ';', '.']));
    ((1..=3).contains(&start_count) && end_digits.len() == 3 && end_digits.chars().all(is_digit))
        .then(|| (count, format!("{start}{end}")))
}

fn rate_number(number: &str, label: &str, is_alone: bool) -> Confidence {
    let is_labelled = VOCABULARY.words.number_prefixes.contains(label);
    match () {
        () if number.len() < 3 && (is_alone || is_labelled) => Confidence::Medium,
        () if number.len() < 3 => Confidence::Low,
        () if is_labelled => Confidence::High,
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
