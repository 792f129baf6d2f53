//! Finds the peer that a bank names in its own spelling, with an address, or only in part.

use std::collections::{BTreeMap, BTreeSet, HashMap};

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
/// The most words of a peer's name that are looked for in a text.
const MAX_NAME_WORD_COUNT: usize = 8;
/// The words that a bank puts directly before a name, beside the labels of transfers and numbers.
#[rustfmt::skip]
const PARTY_LABELS: [&str; 18] = [
    "from", "to", "by", "credit", "debit", "deposit", "order", "sepa", "bacs", "bgc", "giro", "ach", "fpi", "fpo", "chaps",
    "gutschrift", "lastschrift", "dauerauftrag",
];
/// The words for a street that follow its name, as a word or as its end, and those that precede it.
const STREET_SUFFIXES: [&str; 15] = [
    "str", "strasse", "weg", "platz", "gasse", "allee", "street", "st", "road", "rd", "lane", "avenue", "straat",
    "laan", "gatan",
];
const STREET_PREFIXES: [&str; 6] = ["rue", "via", "calle", "avenida", "ul", "postfach"];

/// The trustlines whose peer may be the other party of a transaction.
#[derive(Default)]
pub struct Payer {
    /// The trustlines that the payer can have.
    pub links: Vec<LinkId>,
    /// The name is only like those of the peers, or only contains one.
    pub is_approximate: bool,
    /// The name or the text contains the whole name of a peer, which has several words beside its legal form.
    pub has_whole_name: bool,
}

impl Payer {
    /// Returns the party that is certainly the peer of `link`.
    pub fn from_link(link: LinkId) -> Self {
        Self { links: vec![link], ..Self::default() }
    }

    /// Returns the trustline of the peer that the other party certainly is.
    pub fn get_link(&self) -> Option<LinkId> {
        self.links.first().copied().filter(|_| self.links.len() == 1 && !self.is_approximate)
    }
}

/// A word of a text that may contain a name.
struct Word {
    keyword: String,
    /// A separator or the start of the text precedes it.
    follows_separator: bool,
}

impl Word {
    /// Returns whether it is a number or a label, and so ends an adjacent name.
    fn is_delimiter(&self) -> bool {
        let labels = [&VOCABULARY.words.transfer_labels, &VOCABULARY.words.number_prefixes];
        self.keyword.contains(char::is_numeric)
            || PARTY_LABELS.contains(&&*self.keyword)
            || labels.iter().any(|labels| labels.find_index(&self.keyword).is_some())
    }

    fn is_legal_form(&self) -> bool {
        VOCABULARY.words.legal_forms.find_index(&self.keyword).is_some()
    }
}

/// The names and account codes of a firm's peers.
#[derive(Default)]
pub struct PayerIndex {
    exact_names: CounterpartyIndex,
    transliterated_names: CounterpartyIndex,
    /// By the letters and digits of each transliteration, and by its [`sort_words`].
    approximate_names: BTreeMap<String, BTreeSet<LinkId>>,
    /// By the letters and digits of each transliteration without its legal form.
    base_names: HashMap<String, BTreeSet<LinkId>>,
}

impl PayerIndex {
    /// Adds the peer of `link`.
    pub fn add_trustline(&mut self, link: LinkId, name: &str, account_code: Option<&str>) {
        self.exact_names.add_trustline(link, name, account_code);
        self.add_spellings(link, name, true);
    }

    /// Adds a `name` that may be that of the peer of `link`, but proves nothing by itself.
    pub fn add_alias(&mut self, link: LinkId, name: &str) {
        self.add_spellings(link, name, false);
    }

    fn add_spellings(&mut self, link: LinkId, name: &str, is_exact: bool) {
        // Some banks replace each such letter with a question mark.
        let ascii_name: String = name.nfc().filter(char::is_ascii).collect();
        let is_recognizable = 4 * ascii_name.len() >= 3 * name.chars().count();
        for spelling in transliterate_name(name).into_iter().chain(is_recognizable.then_some(ascii_name)) {
            if is_exact {
                self.transliterated_names.add_trustline(link, &spelling, None);
            }
            for key in [normalize_keyword(&spelling), sort_words(&spelling)].into_iter().filter(|key| !key.is_empty()) {
                self.approximate_names.entry(key).or_default().insert(link);
            }
            let mut words = split_words(&spelling);
            while words.len() > 1 && words.pop_if(|word| word.is_legal_form()).is_some() {}
            self.base_names.entry(words.into_iter().map(|word| word.keyword).collect()).or_default().insert(link);
        }
    }

    /// Returns the peers that `transaction` names.
    pub fn find_payer(&self, transaction: &BankTransaction) -> Payer {
        let BankTransaction { counterparty, other_names, reference, .. } = transaction;
        let names = Vec::from_iter([counterparty].into_iter().chain(other_names).filter(|name| !name.is_empty()));
        let (mut links, mut has_whole_name) = (BTreeSet::new(), false);
        for (index, name) in names.iter().enumerate() {
            let payer = self.find_party(name, true);
            // A peer may pay on behalf of the firm that an earlier name states.
            if !payer.is_approximate && links.is_empty() && (index == 0 || transaction.is_anonymous()) {
                return payer;
            }
            has_whole_name |= index == 0 && payer.has_whole_name;
            links.extend(payer.links);
        }
        if counterparty.is_empty() {
            let payer = self.find_party(reference, false);
            if links.is_empty() {
                return payer;
            }
            links.extend(payer.links);
        }
        Payer { links: links.into_iter().collect(), is_approximate: true, has_whole_name }
    }

    /// Returns the peers that `text` names. If it `is_name`, only an address may follow the name of a certain party.
    fn find_party(&self, text: &str, is_name: bool) -> Payer {
        let build_payer = |links: BTreeSet<_>| Payer { links: Vec::from_iter(links), ..Payer::default() };
        // A bank may join the lines of a name and an address.
        let mut spaced_text = String::new();
        for (index, character) in text.char_indices() {
            let is_capital = character.is_uppercase() && text[index..].chars().nth(1).is_some_and(char::is_lowercase);
            spaced_text.extend((is_capital && spaced_text.ends_with(char::is_alphabetic)).then_some(','));
            spaced_text.push(character);
        }
        let (mut exact_links, mut other_links) = Default::default();
        if is_name {
            let names = transliterate_name(text);
            let transliterated = names.iter().map(|name| self.transliterated_names.find_links(name, &[]));
            let mut matches = [self.exact_names.find_links(text, &[])].into_iter().chain(transliterated);
            if let Some(links) = matches.find(|links| !links.is_empty()) {
                return build_payer(links);
            }
            other_links = names.iter().flat_map(|name| self.find_approximate_links(name)).collect();
        }
        let mut has_whole_name = false;
        for words in transliterate_name(&spaced_text).iter().map(|spelling| split_words(spelling)) {
            has_whole_name |= self.find_contained_names(&words, is_name, [&mut exact_links, &mut other_links]);
        }
        match exact_links.is_empty() {
            true => Payer { is_approximate: true, has_whole_name, ..build_payer(other_links) },
            false => build_payer(exact_links),
        }
    }

    /// Adds the peers whose names `words` contain. A name is exact if it has several words and a delimiter at both ends, so
    /// `Weber GmbH` is exact in `Weber GmbH Hauptstr. 1`, but not in `Anna Weber` or `Weber Catering AG`.
    /// A bank puts its own codes before a name, so in a text one of several words needs a delimiter only at its end. Returns
    /// whether `words` contain such a name.
    fn find_contained_names(
        &self,
        words: &[Word],
        is_name: bool,
        [exact_links, other_links]: [&mut BTreeSet<LinkId>; 2],
    ) -> bool {
        let mut has_whole_name = false;
        for start in 0..words.len() {
            let (mut key, mut longest_links) = (String::new(), BTreeSet::new());
            for (index, word) in words.iter().enumerate().skip(start).take(MAX_NAME_WORD_COUNT) {
                key += &word.keyword;
                let Some(links) = self.base_names.get(&key) else { continue };
                other_links.extend(links);
                let end = index + 1 + words[index + 1..].iter().take_while(|word| word.is_legal_form()).count();
                has_whole_name |= index > start;
                let has_start = start == 0
                    || (start == 1 && words[0].keyword == "the")
                    || !is_name && (index > start || words[start].follows_separator || words[start - 1].is_delimiter());
                let has_street = is_name && starts_with_street(&words[end..]);
                let has_end = end > index + 1
                    || has_street
                    || words.get(end).is_none_or(|next| next.follows_separator || next.is_delimiter());
                if has_start && has_end && (end - start > 1 || words.len() == 1 || has_street) {
                    let name = Vec::from_iter(words[start..end].iter().map(|word| &*word.keyword)).join(" ");
                    longest_links = &self.transliterated_names.find_links(&name, &[]) & links;
                }
            }
            exact_links.extend(longest_links);
        }
        has_whole_name
    }

    /// Returns the trustlines whose peer's name has the words of `name` in another order, or starts with it.
    fn find_approximate_links(&self, name: &str) -> BTreeSet<LinkId> {
        let prefix = normalize_keyword(name);
        let is_truncated =
            |(other, _): &(&String, _)| prefix.len() >= MIN_TRUNCATED_LENGTH && other.starts_with(&prefix);
        let longer_names = self.approximate_names.range(prefix.clone()..).take_while(is_truncated);
        let matches =
            self.approximate_names.get(&sort_words(name)).into_iter().chain(longer_names.map(|(_, links)| links));
        matches.flatten().copied().collect()
    }
}

/// Returns whether `words` start with a street, as in `Hauptstr. 12`, `High Street 12` or `Rue Haute 12`.
fn starts_with_street(words: &[Word]) -> bool {
    let [first, second, ..] = words else { return false };
    let is_compound = |suffix: &&str| suffix.len() > 2 && first.keyword.ends_with(suffix);
    (STREET_SUFFIXES.iter().any(is_compound) && second.keyword.starts_with(char::is_numeric))
        || STREET_SUFFIXES.contains(&&*second.keyword)
        || STREET_PREFIXES.contains(&&*first.keyword)
}

/// Splits `text` at white space, hyphens and separators.
fn split_words(text: &str) -> Vec<Word> {
    let text = text.replace(" - ", ",");
    let split_field = |field: &str| {
        let keywords = field.split(|character: char| character.is_whitespace() || "-+".contains(character));
        let keywords = keywords.map(normalize_keyword).filter(|keyword| !keyword.is_empty()).enumerate();
        Vec::from_iter(keywords.map(|(index, keyword)| Word { keyword, follows_separator: index == 0 }))
    };
    text.split(['/', ':', ',', ';', '*', '\n']).flat_map(split_field).collect()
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
