//! The column names and keywords of `vocabulary.toml`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use foldhash::HashMap;
use serde::Deserialize;
use unicode_normalization::UnicodeNormalization;

use super::field::{Field, Layout};

/// The most words of a phrase that [`WordList::has_phrase_of`] finds.
const MAX_PHRASE_WORD_COUNT: usize = 2;
const HTML_TAGS: &str = "a b i u p s br em td th tr li h1 h2 h3 big div sub sup code font mark span label small strong";

/// Parsed by the first import, so that other nodes spend no memory on it.
pub static VOCABULARY: LazyLock<Vocabulary> =
    LazyLock::new(|| toml::from_str(include_str!("vocabulary.toml")).expect("the tests parse vocabulary.toml"));

/// The words that the parsers understand.
#[derive(Deserialize)]
pub struct Vocabulary {
    pub(super) invoice_columns: BTreeMap<Field, WordList>,
    pub(super) bank_columns: BTreeMap<Field, WordList>,
    pub(super) layouts: Vec<KnownLayout>,
    pub(super) words: Words,
    types: BTreeMap<RowType, WordList>,
    purchase_types: BTreeMap<RowType, WordList>,
    statuses: BTreeMap<RowStatus, WordList>,
    months: BTreeMap<String, WordList>,
}

/// The export of one accounting program.
#[derive(Deserialize)]
pub(super) struct KnownLayout {
    pub layout: Layout,
    /// Its header has a name of each list.
    pub signature: Vec<WordList>,
    /// The column names that have another meaning than elsewhere.
    #[serde(default)]
    pub columns: BTreeMap<Field, WordList>,
}

/// The lists of the section `words`, which describes them.
#[derive(Deserialize)]
pub(super) struct Words {
    pub total: WordList,
    pub yes: WordList,
    pub no: WordList,
    pub debit: WordList,
    pub credit: WordList,
    pub booked: WordList,
    pub pending: WordList,
    pub unbooked: WordList,
    pub unbooked_types: WordList,
    pub neutral_types: WordList,
    pub exclusions: WordList,
    pub batches: WordList,
    pub gross: WordList,
    pub transactions: WordList,
    pub returns: WordList,
    pub debit_returns: WordList,
    pub return_columns: WordList,
    pub refunds: WordList,
    pub overpayments: WordList,
    pub subtractions: WordList,
    pub transfer_labels: WordList,
    pub banks: WordList,
    pub german_bank_dates: WordList,
    pub bank_details: WordList,
    pub instalments: WordList,
    pub customer_initiated: WordList,
    pub payer_methods: WordList,
    pub collector_methods: WordList,
    pub write_offs: WordList,
    pub terms_columns: WordList,
    pub collection_terms: WordList,
    pub exchange_rates: WordList,
    pub tax_rates: WordList,
    pub legal_forms: WordList,
    pub number_prefixes: WordList,
    pub generic_numbers: WordList,
    pub references: WordList,
    pub transaction_numbers: WordList,
    pub party_numbers: WordList,
    pub sales_invoices: WordList,
    pub order_numbers: WordList,
    pub amount_stems: WordList,
    pub other_prefixes: WordList,
    pub other_parties: WordList,
    pub factor_names: WordList,
    pub offset_methods: WordList,
    pub neutral_parties: WordList,
    pub settlement_phrases: WordList,
    pub adjustments: WordList,
    pub purchase_words: WordList,
    pub sales_words: WordList,
    pub title_words: WordList,
    pub name_markers: WordList,
    pub supplier_numbers: WordList,
    pub other_titles: WordList,
    pub conjunctions: WordList,
    pub currency_titles: WordList,
    pub account_titles: WordList,
}

/// The kind of transaction in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum RowType {
    Invoice,
    CreditNote,
    /// Money from a customer.
    Payment,
    /// A journal entry, which counts as a payment if it lowers a customer's debt.
    Journal,
    /// It is no invoice, but raises a customer's debt while it is open, as a refund does.
    Debit,
    /// It does not change what a customer owes.
    Other,
}

/// The status of a row. Of several, the greatest applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum RowStatus {
    Open,
    PartlyPaid,
    /// It is owed, but disputed.
    Excluded,
    /// It is owed, and collected by direct debit.
    Collected,
    /// It is owed to a factor or a collection agency.
    Assigned,
    Unknown,
    Paid,
    Draft,
    Cancelled,
}

/// Folded words, each with its index in the list.
#[derive(Deserialize)]
#[serde(from = "String")]
pub(super) struct WordList(HashMap<String, usize>);

impl From<String> for WordList {
    fn from(text: String) -> Self {
        Self(text.split(',').map(fold_word).zip(0..).collect())
    }
}

impl WordList {
    pub fn contains(&self, text: &str) -> bool {
        self.0.contains_key(&fold_word(text))
    }

    /// Returns whether an entry of the list equals consecutive whole words of `text`.
    pub fn has_phrase_of(&self, text: &str) -> bool {
        let text = remove_markup(text);
        let words = text.split(|character: char| character.is_whitespace() || character.is_ascii_punctuation());
        let words: Vec<_> = words.filter(|word| !word.is_empty()).map(fold_word).collect();
        (1..=MAX_PHRASE_WORD_COUNT)
            .flat_map(|count| words.windows(count))
            .any(|phrase| self.0.contains_key(&phrase.concat()))
    }

    /// Returns whether `folded_word`, which may be a compound, contains an entry of the list.
    pub fn has_part_of(&self, folded_word: &str) -> bool {
        self.0.keys().any(|entry| folded_word.contains(entry))
    }

    /// Returns the index of `folded_word`, which is a result of [`fold_word`].
    pub fn find_index(&self, folded_word: &str) -> Option<usize> {
        self.0.get(folded_word).copied()
    }
}

impl Vocabulary {
    pub(super) fn find_type(&self, text: &str) -> Option<RowType> {
        find_key(&self.types, text).copied()
    }

    /// Returns the type that `text` has in a list of payables, if it is a name for a supplier's document.
    pub(super) fn find_purchase_type(&self, text: &str) -> Option<RowType> {
        find_key(&self.purchase_types, text).copied()
    }

    /// Returns the number of the month that `text` names.
    pub fn find_month(&self, text: &str) -> Option<i8> {
        find_key(&self.months, text)?.parse().ok()
    }

    /// Classifies a status cell, which may have several parts, as in `Overdue 3 days (partially paid)`.
    pub(super) fn get_status(&self, text: &str) -> RowStatus {
        let parts = text.split([',', ';', '(', '/', '|']).flat_map(|part| part.split(" - "));
        let classify_part = |part: &str| find_key(&self.statuses, &part.replace(char::is_numeric, "")).copied();
        let statuses = parts.filter(|part| part.contains(char::is_alphabetic)).map(classify_part);
        statuses.map(|status| status.unwrap_or(RowStatus::Unknown)).max().unwrap_or(RowStatus::Unknown)
    }

    /// Returns whether `text` labels a sum, as `Total` and `Total for Corner Bakery` do.
    pub fn is_total_label(&self, text: &str) -> bool {
        self.words.total.contains(text) || text.split_once(' ').is_some_and(|(word, _)| self.words.total.contains(word))
    }
}

fn find_key<'a, Key>(lists: &'a BTreeMap<Key, WordList>, text: &str) -> Option<&'a Key> {
    let word = fold_word(text);
    lists.iter().find(|(_, list)| list.0.contains_key(&word)).map(|(key, _)| key)
}

/// Replaces the HTML tags, `&nbsp;` and terminal colour codes of `text` with spaces. `<PENDING>` is no tag.
pub(super) fn remove_markup(text: &str) -> Cow<'_, str> {
    if !text.bytes().any(|byte| b"<&\x1b".contains(&byte)) {
        return text.into();
    }
    let text = text.replace("&nbsp;", " ");
    let mut parts = text.split_inclusive(['<', '\x1b']);
    let mut plain_text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let name = part.trim_start_matches('/').split([' ', '/', '>']).next().unwrap_or_default();
        let rest = match plain_text.ends_with('<') {
            true => part.split_once('>').filter(|_| HTML_TAGS.split(' ').any(|tag| tag.eq_ignore_ascii_case(name))),
            false => {
                part.split_once(|character: char| character.is_ascii_alphabetic()).filter(|_| part.starts_with('['))
            }
        };
        if rest.is_some() {
            plain_text.pop();
            plain_text.push(' ');
        }
        plain_text.push_str(rest.map_or(part, |(_, rest)| rest));
    }
    plain_text.into()
}

/// Returns the lowercase letters and digits of `text`, without accents. `Tax %` and `Customer #` stay distinct from
/// `Tax` and `Customer`, but `#Amount` does not.
pub(super) fn fold_word(text: &str) -> String {
    let text = &*remove_markup(text);
    let text = text.strip_prefix('#').filter(|rest| rest.starts_with(char::is_alphabetic)).unwrap_or(text);
    let mut word = String::with_capacity(text.len());
    let add_character = |character: char| match character {
        '#' => word.push_str("no"),
        '°' => word.push('o'),
        _ if character.is_ascii_alphanumeric() => word.push(character.to_ascii_lowercase()),
        _ if character.is_alphanumeric() || character == '%' => word.extend(character.to_lowercase()),
        _ => {}
    };
    if text.is_ascii() {
        text.chars().for_each(add_character)
    } else {
        text.nfkd().for_each(add_character)
    }
    word
}
