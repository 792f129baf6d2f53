//! Finds the peer that a bank names in its own spelling, with an address, or only in part.

use std::collections::{BTreeMap, BTreeSet};

use sinbrook_protocol::LinkId;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::statement::BankTransaction;
use crate::import::matching::CounterpartyIndex;
use crate::import::vocabulary::VOCABULARY;
use crate::table::normalize_keyword;

/// The letters that SEPA lacks, each with its long and its short transliteration. Other letters only lose their accents.
#[rustfmt::skip]
const TRANSLITERATIONS: [(char, [&str; 2]); 12] = [
    ('ä', ["ae", "a"]), ('ö', ["oe", "o"]), ('ü', ["ue", "u"]), ('å', ["aa", "a"]), ('ø', ["oe", "o"]), ('æ', ["ae", "a"]),
    ('œ', ["oe", "o"]), ('ß', ["ss", "ss"]), ('đ', ["dj", "d"]), ('ł', ["l", "l"]), ('ı', ["i", "i"]), ('þ', ["th", "t"]),
];
/// Banks keep at least 18 characters of a name, of which some are spaces.
const MIN_TRUNCATED_LENGTH: usize = 14;
/// The most peers that a truncated name is attributed to.
const MAX_CANDIDATE_COUNT: usize = 10;

/// The trustlines whose peer may be the other party of a transaction.
pub struct Payer {
    /// The trustlines that the payer can have.
    pub links: Vec<LinkId>,
    /// The name is only like those of the peers.
    is_approximate: bool,
}

impl Payer {
    /// Returns the trustline of the peer that the other party certainly is.
    pub fn get_link(&self) -> Option<LinkId> {
        self.links.first().copied().filter(|_| self.links.len() == 1 && !self.is_approximate)
    }
}

/// The names and account codes of a firm's peers.
#[derive(Default)]
pub struct PayerIndex {
    exact_names: CounterpartyIndex,
    transliterated_names: CounterpartyIndex,
    /// By the letters and digits of each transliteration, and by its [`sort_words`].
    approximate_names: BTreeMap<String, BTreeSet<LinkId>>,
}

impl PayerIndex {
    /// Adds the peer of `link`.
    pub fn add_trustline(&mut self, link: LinkId, name: &str, account_code: Option<&str>) {
        self.exact_names.add_trustline(link, name, account_code);
        // Some banks replace each such letter with a question mark.
        let ascii_name: String = name.nfc().filter(char::is_ascii).collect();
        let is_recognizable = 4 * ascii_name.len() >= 3 * name.chars().count();
        for spelling in transliterate_name(name).into_iter().chain(is_recognizable.then_some(ascii_name)) {
            self.transliterated_names.add_trustline(link, &spelling, None);
            for key in [normalize_keyword(&spelling), sort_words(&spelling)].into_iter().filter(|key| !key.is_empty()) {
                self.approximate_names.entry(key).or_default().insert(link);
            }
        }
    }

    /// Returns the peers that `transaction` names.
    pub fn find_payer(&self, transaction: &BankTransaction) -> Payer {
        let BankTransaction { counterparty, other_names, reference, .. } = transaction;
        let names: Vec<_> = [counterparty].into_iter().chain(other_names).cloned().collect();
        let text = if counterparty.is_empty() { reference } else { counterparty };
        // A bank may join the lines of a name and an address.
        let mut spaced_text = String::new();
        for character in text.chars() {
            spaced_text.extend((character.is_uppercase() && spaced_text.ends_with(char::is_lowercase)).then_some(' '));
            spaced_text.push(if "/:+,;*-".contains(character) { ' ' } else { character });
        }
        let texts = [text.clone(), spaced_text];
        if let Some(links) = find_links(&self.exact_names, &names, &texts) {
            return Payer { links, is_approximate: false };
        }
        let [names, texts] =
            [&names[..], &texts].map(|texts| Vec::from_iter(texts.iter().flat_map(|text| transliterate_name(text))));
        match find_links(&self.transliterated_names, &names, &texts) {
            Some(links) => Payer { links, is_approximate: false },
            None => {
                let links = names.iter().find_map(|name| self.find_approximate_links(name));
                Payer { links: links.unwrap_or_default(), is_approximate: true }
            }
        }
    }

    /// Returns the trustlines whose peer's name has the words of `name` in another order, or starts with it.
    fn find_approximate_links(&self, name: &str) -> Option<Vec<LinkId>> {
        let prefix = normalize_keyword(name);
        let is_truncated =
            |(other, _): &(&String, _)| prefix.len() >= MIN_TRUNCATED_LENGTH && other.starts_with(&prefix);
        let longer_names = self.approximate_names.range(prefix.clone()..).take_while(is_truncated);
        let matches =
            self.approximate_names.get(&sort_words(name)).into_iter().chain(longer_names.map(|(_, links)| links));
        let links: BTreeSet<_> = matches.flatten().copied().take(MAX_CANDIDATE_COUNT).collect();
        (!links.is_empty()).then(|| links.into_iter().collect())
    }
}

/// Returns the trustlines of the first of `names` that has any, or else that of a peer whose name one of `texts` contains.
fn find_links(index: &CounterpartyIndex, names: &[String], texts: &[String]) -> Option<Vec<LinkId>> {
    let links = names.iter().map(|name| index.find_links(name, &[])).find(|links| !links.is_empty());
    links.map(Vec::from_iter).or_else(|| Some(vec![texts.iter().find_map(|text| index.find_link_in_text(text))?]))
}

/// Returns the distinct lowercase transliterations of `name`.
fn transliterate_name(name: &str) -> BTreeSet<String> {
    if name.is_ascii() {
        return BTreeSet::from([name.to_ascii_lowercase()]);
    }
    let lowercase_name: String = name.nfc().flat_map(char::to_lowercase).collect();
    let replace_letters = |index: usize| -> String {
        let replace_letter =
            |text: String, (letter, spellings): &(char, [&str; 2])| text.replace(*letter, spellings[index]);
        let text = TRANSLITERATIONS.iter().fold(lowercase_name.clone(), replace_letter);
        text.nfkd().filter(|character| !is_combining_mark(*character)).collect()
    };
    BTreeSet::from([replace_letters(0), replace_letters(1)])
}

/// Returns the words of `name` in alphabetical order, without legal forms and conjunctions.
fn sort_words(name: &str) -> String {
    let lists = [&VOCABULARY.words.legal_forms, &VOCABULARY.words.conjunctions];
    let words = name.split([' ', ',', '-', '&', '+', '/']).map(normalize_keyword);
    let mut words: Vec<_> = words.filter(|word| lists.iter().all(|list| list.find_index(word).is_none())).collect();
    words.sort_unstable();
    words.concat()
}
