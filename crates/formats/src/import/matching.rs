//! Compares the firms that a file names with this firm and its peers.

use std::collections::{BTreeSet, HashMap};

use sinbrook_protocol::{LinkId, TrustlineId};

use super::FileSide;
use super::outcome::RowError;
use super::vocabulary::VOCABULARY;
use crate::table::{fold_case, normalize_keyword};

/// QuickBooks nests customers this deep.
pub(super) const MAX_JOB_DEPTH: usize = 5;
/// The most words of a peer's name that are looked for in a text.
const MAX_NAME_WORD_COUNT: usize = 8;

/// What an import takes a row for.
pub struct RowMatch {
    /// The `row` of its item.
    pub row: u64,
    /// The side of its file.
    pub side: FileSide,
    /// Its trustline.
    pub trustline_id: TrustlineId,
    /// The number under which the trustline has it or would get it.
    pub number: String,
    /// `number` has a year, and a set-off has paid this invoice but not the one that has the number without it.
    pub has_set_off_without_year: bool,
    /// Its counterparty matches by the account code.
    pub has_code: bool,
}

/// Finds trustlines by account code, in any letter case, or else by the letters and digits of the peer's name.
#[derive(Default)]
pub struct CounterpartyIndex {
    links_by_code: HashMap<String, LinkId>,
    /// By the name without its legal form.
    peers_by_name: HashMap<String, Vec<(LinkId, String)>>,
}

impl CounterpartyIndex {
    /// Adds the trustline of `link`.
    pub fn add_trustline(&mut self, link: LinkId, peer_name: &str, account_code: Option<&str>) {
        self.links_by_code.extend(account_code.map(|code| (fold_case(code), link)));
        let (base_name, _) = split_legal_form(peer_name);
        if !base_name.is_empty() {
            self.peers_by_name.entry(base_name).or_default().push((link, peer_name.into()));
        }
    }

    /// Returns the trustlines of the firm with `name` and `aliases`. An account code wins, because a peer chooses its
    /// own name, and a whole name wins over one that lacks the legal form.
    pub fn find_links(&self, name: &str, aliases: &[String]) -> BTreeSet<LinkId> {
        let names = std::iter::once(name).chain(aliases.iter().map(String::as_str));
        let links: BTreeSet<_> =
            names.clone().filter_map(|name| self.links_by_code.get(&fold_case(name)).copied()).collect();
        if links.is_empty() { self.find_links_by_name(names) } else { links }
    }

    /// Returns the trustlines of the peers that have `name`, a parent of it or one of `aliases` as their own name.
    pub fn find_named_customers(&self, name: &str, aliases: &[String]) -> BTreeSet<LinkId> {
        let names = list_customer_names(name).chain(aliases.iter().map(String::as_str));
        names.flat_map(|name| self.find_links_by_name(std::iter::once(name))).collect()
    }

    fn find_links_by_name<'n>(&self, names: impl Iterator<Item = &'n str> + Clone) -> BTreeSet<LinkId> {
        let find_matches = |is_match: fn(&str, &str) -> bool| -> BTreeSet<LinkId> {
            let find_peers = |name| {
                let peers = self.peers_by_name.get(&split_legal_form(name).0).into_iter().flatten();
                peers.filter(move |(_, peer_name)| is_match(name, peer_name)).map(|(link, _)| *link)
            };
            names.clone().flat_map(find_peers).collect()
        };
        let links = find_matches(|first, second| normalize_keyword(first) == normalize_keyword(second));
        if links.is_empty() { find_matches(is_same_firm) } else { links }
    }

    /// Returns whether `name`, a parent of it or one of `aliases` is an account code.
    pub fn has_code(&self, name: &str, aliases: &[String]) -> bool {
        let mut names = list_customer_names(name).chain(aliases.iter().map(String::as_str));
        names.any(|name| self.links_by_code.contains_key(&fold_case(name)))
    }

    /// Returns the name of a peer before `link` that `name` matches too.
    pub fn find_earlier_peer(&self, name: &str, link: LinkId) -> Option<&str> {
        let mut peers = self.peers_by_name.get(&split_legal_form(name).0)?.iter();
        peers.find(|(other, peer_name)| *other < link && is_same_firm(name, peer_name)).map(|(_, name)| &**name)
    }

    /// Returns the only trustline of [`Self::find_links`].
    pub fn find_link(&self, name: &str, aliases: &[String]) -> Result<LinkId, RowError> {
        let links = self.find_links(name, aliases);
        match (links.first(), links.len()) {
            (Some(link), 1) => Ok(*link),
            (None, _) => Err(RowError::new(
                "unknown_counterparty",
                format!(
                    "no trustline has the account code or name {name:?}; invite that firm, or set it as a trustline's account code"
                ),
            )),
            (_, count) => Err(RowError::new(
                "ambiguous_counterparty",
                format!("{count} trustlines match {name:?}; set it as the account code of exactly one"),
            )),
        }
    }

    /// Does the same for a customer. A job, as in `Customer:Job`, belongs to its customer unless it has a trustline.
    pub fn find_customer_link(&self, name: &str, aliases: &[String]) -> Result<LinkId, RowError> {
        let is_conclusive =
            |result: &Result<_, RowError>| !matches!(result, Err(error) if error.code == "unknown_counterparty");
        let mut results = list_customer_names(name).map(|name| self.find_link(name, aliases));
        results.find(is_conclusive).unwrap_or_else(|| self.find_link(name, aliases))
    }

    /// Returns the trustline of the only peer whose name `text` contains as whole words.
    pub fn find_link_in_text(&self, text: &str) -> Option<LinkId> {
        let words: Vec<_> = text.split_whitespace().map(normalize_keyword).collect();
        let phrases = (1..=MAX_NAME_WORD_COUNT).flat_map(|count| words.windows(count)).map(<[_]>::concat);
        let peers = phrases.filter_map(|phrase| self.peers_by_name.get(&phrase)).flatten();
        let links: BTreeSet<_> = peers.map(|(link, _)| *link).collect();
        links.first().copied().filter(|_| links.len() == 1)
    }
}

/// Returns `name`, and then the customers of which it may be a job.
fn list_customer_names(name: &str) -> impl Iterator<Item = &str> {
    std::iter::once(name).chain(name.rmatch_indices(':').take(MAX_JOB_DEPTH).map(|(index, _)| &name[..index]))
}

/// Returns whether two names have the same letters and digits, apart from a legal form that only one of them has.
pub fn is_same_firm(first: &str, second: &str) -> bool {
    let [(first_name, first_form), (second_name, second_form)] = [first, second].map(split_legal_form);
    first_name == second_name && (first_form == second_form || first_form.is_empty() || second_form.is_empty())
}

/// Splits `Stone Mill GmbH & Co. KG` into `stonemill` and `gmbhcokg`.
fn split_legal_form(name: &str) -> (String, String) {
    let words: Vec<_> = name.split_whitespace().map(normalize_keyword).filter(|word| !word.is_empty()).collect();
    let is_legal_form = |word: &&String| VOCABULARY.words.legal_forms.find_index(word).is_some();
    let form_word_count = words.iter().skip(1).rev().take_while(is_legal_form).count();
    let (name, form) = words.split_at(words.len() - form_word_count);
    (name.concat(), form.concat().replace("limited", "ltd"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_index(name: &str) -> Result<u32, String> {
        let trustlines = [
            ("Nord Ltd.", None),
            ("Mill", Some("MÜ-1")),
            ("MILL", Some("nord")),
            ("Nord", None),
            ("", None),
            ("Deli GmbH", None),
        ];
        let mut index = CounterpartyIndex::default();
        (0..).zip(trustlines).for_each(|(link, (name, code))| index.add_trustline(LinkId(link), name, code));
        index.find_link(name, &[]).map(|link| link.0).map_err(|error| error.code)
    }

    #[test]
    fn prefers_an_account_code_and_then_the_whole_name() {
        assert_eq!(["NORD LTD", "mü-1", "Nord", "Deli"].map(find_index), [Ok(0), Ok(1), Ok(2), Ok(5)]);
        assert_eq!(find_index("Mill"), Err("ambiguous_counterparty".into()));
        for name in ["MÜ1", "?", "Deli AG", "Deli, Jones"] {
            assert_eq!(find_index(name), Err("unknown_counterparty".into()), "{name}");
        }
    }
}
