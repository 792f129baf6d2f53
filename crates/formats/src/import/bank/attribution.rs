//! Finds the documents that a bank transaction names. Only identifiers count: no amount is compared.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};

use sinbrook_protocol::{Amount, LinkId};

use super::statement::BankTransaction;
use super::text::{Confidence, find_numbers, list_clear_number_keys, list_number_keys};
use crate::numbers::get_number_key;
use crate::run_references::list_run_references;
use crate::table::normalize_keyword;

/// The kinds of documents that the text of a transaction can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NumberKind {
    /// An invoice of this firm.
    Receivable,
    /// An invoice of the peer.
    Payable,
    /// A payment that the peer has announced.
    PeerAnnouncement,
    /// A payment that this firm has announced.
    OwnAnnouncement,
}

/// A document of a trustline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KnownNumber {
    /// Its trustline.
    pub link: LinkId,
    /// What it is.
    pub kind: NumberKind,
    /// Its number, as the log spells it.
    pub number: String,
    /// Its total.
    pub amount: Amount,
    /// Some of it is neither paid nor set off.
    pub is_open: bool,
}

/// The documents that some transactions may name. Its size depends on those transactions, and not on the ledger.
pub struct NumberIndex {
    hasher: RandomState,
    /// The hashes of the number keys of all phrases.
    phrase_hashes: HashSet<u64>,
    by_key: HashMap<String, Vec<KnownNumber>>,
    /// The kinds that `by_key` has.
    kinds: HashSet<NumberKind>,
    /// The open invoices by the keys of [`list_aliases`].
    by_alias: HashMap<String, Vec<KnownNumber>>,
}

impl NumberIndex {
    /// Returns the state for the `transactions` of one import.
    pub fn new<'a>(transactions: impl Iterator<Item = &'a BankTransaction>) -> Self {
        let hasher = RandomState::new();
        let texts = transactions.flat_map(|transaction| [&transaction.reference, &transaction.other_text]);
        let keys = texts.flat_map(|text| list_number_keys(text).into_iter().chain(list_run_keys(text)));
        let phrase_hashes = keys.map(|key| hasher.hash_one(key)).collect();
        Self { hasher, phrase_hashes, by_key: HashMap::new(), kinds: HashSet::new(), by_alias: HashMap::new() }
    }

    /// Returns whether a transaction may name the document with `number`.
    pub fn may_be_named(&self, number: &str) -> bool {
        self.has_phrase(&get_number_key(number)) || list_aliases(number).iter().any(|alias| self.has_phrase(alias))
    }

    fn has_phrase(&self, key: &str) -> bool {
        self.phrase_hashes.contains(&self.hasher.hash_one(key))
    }

    /// Adds `document`, if a transaction may name it.
    pub fn add_document(&mut self, document: KnownNumber) {
        let key = get_number_key(&document.number);
        if document.is_open && matches!(document.kind, NumberKind::Receivable | NumberKind::Payable) {
            for alias in list_aliases(&document.number) {
                if self.has_phrase(&alias) {
                    self.by_alias.entry(alias).or_default().push(document.clone());
                }
            }
        }
        if self.has_phrase(&key) {
            self.kinds.insert(document.kind);
            self.by_key.entry(key).or_default().push(document);
        }
    }

    /// Returns the invoices of `kind` that `transaction` names, each once. A phrase that fits an invoice on `party_link`
    /// names no other.
    pub fn find_invoices(
        &self,
        transaction: &BankTransaction,
        kind: NumberKind,
        party_link: Option<LinkId>,
    ) -> Vec<&KnownNumber> {
        let mut named = self.find_in_text(&transaction.reference, kind, party_link);
        if named.is_empty() {
            // Most numbers in the other text are the bank's own.
            named = self.find_in_text(&transaction.other_text, kind, party_link);
            named.retain(|(invoice, confidence)| {
                *confidence == Confidence::High && invoice.number.contains(char::is_alphabetic)
            });
        }
        let mut identities = HashSet::new();
        let invoices = named.into_iter().map(|(invoice, _)| invoice);
        invoices.filter(|invoice| identities.insert((invoice.link, &invoice.number))).collect()
    }

    /// Returns whether the text of `transaction` names an invoice of `kind` on `link` by a number that has letters or a
    /// label, or is the whole text.
    pub fn has_clear_number(&self, transaction: &BankTransaction, kind: NumberKind, link: LinkId) -> bool {
        let named = self.find_in_text(&transaction.reference, kind, Some(link));
        named.iter().any(|(invoice, confidence)| invoice.link == link && *confidence == Confidence::High)
    }

    fn find_in_text(
        &self,
        text: &str,
        kind: NumberKind,
        party_link: Option<LinkId>,
    ) -> Vec<(&KnownNumber, Confidence)> {
        let Ok(found) = find_numbers::<_, Infallible>(text, |phrase| {
            let key = get_number_key(phrase);
            for (is_own, is_alias) in [(true, false), (true, true), (false, false), (false, true)] {
                let documents = if is_alias { &self.by_alias } else { &self.by_key }.get(&key).into_iter().flatten();
                let is_match = |other: &&KnownNumber| other.kind == kind && (Some(other.link) == party_link) == is_own;
                let mut matches = Vec::from_iter(documents.filter(is_match));
                if matches.iter().any(|invoice| invoice.is_open) {
                    matches.retain(|invoice| invoice.is_open);
                }
                if !matches.is_empty() {
                    return Ok(matches.into_iter().map(|invoice| (invoice, is_own, is_alias)).collect());
                }
            }
            Ok(Vec::new())
        });
        let names_own_invoice =
            found.iter().any(|((_, is_own, _), confidence)| *is_own && *confidence > Confidence::Low);
        let is_plausible = |((invoice, is_own, is_alias), confidence): &((&KnownNumber, bool, bool), Confidence)| {
            let has_letters = invoice.number.contains(char::is_alphabetic);
            match (*confidence, is_own, is_alias) {
                (Confidence::High, ..) => true,
                (Confidence::Low, ..) => false,
                (Confidence::Medium, true, _) => true,
                // A party's own references may look like the numbers of other trustlines.
                (Confidence::Medium, false, false) => invoice.is_open || has_letters,
                (Confidence::Medium, false, true) => names_own_invoice,
            }
        };
        found.into_iter().filter(is_plausible).map(|((invoice, ..), confidence)| (invoice, confidence)).collect()
    }

    /// Returns the announcements of `kind` whose run's references `transaction` has, on any trustline.
    pub fn find_run_announcements(&self, transaction: &BankTransaction, kind: NumberKind) -> Vec<&KnownNumber> {
        let texts = [&transaction.reference, &transaction.other_text].into_iter();
        let keys = texts.filter(|_| self.kinds.contains(&kind)).flat_map(|text| list_run_keys(text));
        let documents = BTreeSet::from_iter(keys).into_iter().filter_map(|key| self.by_key.get(&key)).flatten();
        documents.filter(|document| document.kind == kind).collect()
    }

    /// Returns the announcements of `kind` that `transaction` quotes. Only one with letters and digits can be on another
    /// trustline than `party_link`, and only if that is unknown.
    pub fn find_announcements(
        &self,
        transaction: &BankTransaction,
        kind: NumberKind,
        party_link: Option<LinkId>,
    ) -> Vec<&KnownNumber> {
        if !self.kinds.contains(&kind) {
            return Vec::new();
        }
        let is_distinctive = |number: &str| number.contains(char::is_alphabetic) && number.contains(char::is_numeric);
        let is_match = |document: &&KnownNumber| {
            let is_unique = document.is_open && is_distinctive(&document.number);
            document.kind == kind && party_link.map_or(is_unique, |link| link == document.link)
        };
        let keys = list_clear_number_keys(&transaction.reference);
        let mut matches = Vec::from_iter(keys.iter().filter_map(|key| self.by_key.get(key)).flatten().filter(is_match));
        let runs = self.find_run_announcements(transaction, kind).into_iter();
        matches.extend(runs.filter(|document| party_link.is_none_or(|link| link == document.link)));
        matches.sort_by_key(|document| (!document.is_open, document.link, &document.number));
        matches.dedup();
        matches
    }
}

fn list_run_keys(text: &str) -> impl Iterator<Item = String> {
    list_run_references(text).into_iter().map(|reference| get_number_key(&reference))
}

/// Returns the other keys by which a text may name the invoice with `number`, as `417` and `INV20270417` name
/// `INV-2027-0417`.
pub fn list_aliases(number: &str) -> Vec<String> {
    let key = get_number_key(number);
    let last_part = key.rsplit(' ').next().filter(|part| part.bytes().all(|byte| byte.is_ascii_digit()));
    let mut aliases = vec![get_number_key(&normalize_keyword(number))];
    aliases.extend(last_part.map(String::from));
    aliases.dedup();
    aliases.retain(|alias| *alias != key);
    aliases
}
