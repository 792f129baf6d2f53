//! Gives a document the spelling of its number that the trustline has, so that it is a repeat or a conflict.

use std::collections::HashMap;

use sinbrook_books::report::receivables::Receivables;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, MAX_NAMED_INVOICES, Side};
use sinbrook_protocol::{LinkId, Node, TrustlineId};

use super::{ApiError, AppState};
use crate::store::Reader;

/// Matches the numbers of one request with saved and queued ones that differ only in letter case.
#[derive(Default)]
pub(super) struct NumberMatcher {
    /// The known spellings of a *prefix*, which is a number up to its last letter, by its upper case. The numbers of a
    /// series share one prefix, so a batch searches the ledger once for each trustline.
    spellings: HashMap<(LinkId, DocumentKind, String), Vec<String>>,
    /// The results so far, by their upper case.
    numbers: HashMap<(LinkId, DocumentKind, String), String>,
}

impl NumberMatcher {
    /// Returns the known spelling of `number`, or else `number` without surrounding spaces.
    pub fn match_number(&mut self, node: &Node, link: LinkId, kind: DocumentKind, number: String) -> String {
        let (issuer, trimmed) = (node.get_trustline(link).side, number.trim());
        let build_key = |number: &str| DocumentKey { issuer, kind, number: number.into() };
        let is_queued = |number: &String| node.find_pending_document(link, kind, number).is_some();
        let is_known = |number: &String| is_queued(number) || node.find_document(link, &build_key(number)).is_some();
        let prefix = trimmed.trim_end_matches(|character: char| !character.is_alphabetic());
        let spellings = (self.spellings.entry((link, kind, prefix.to_uppercase())))
            .or_insert_with(|| list_spellings(prefix, |start| node.find_next_number(link, &build_key(start))));
        let saved = spellings.iter().map(|spelling| format!("{spelling}{}", &trimmed[prefix.len()..]));
        let (upper_case, lower_case) = (trimmed.to_uppercase(), trimmed.to_lowercase());
        let (initial, rest) = lower_case.split_at(lower_case.ceil_char_boundary(1));
        let queued = [initial.to_uppercase() + rest, lower_case, upper_case.clone()].into_iter().filter(is_queued);
        let mut variants = std::iter::once(trimmed.into()).chain(saved).chain(queued);
        let matched = self.numbers.entry((link, kind, upper_case)).or_insert_with(|| {
            variants.find(|variant| *variant != number && is_known(variant)).unwrap_or_else(|| trimmed.into())
        });
        // An earlier release may have saved several spellings.
        if *matched == number || is_known(&number) { number } else { matched.clone() }
    }
}

/// Returns each letter case in which `prefix` starts a number. `find_next` returns the lowest number from a given one on.
fn list_spellings(prefix: &str, find_next: impl Fn(&str) -> Option<String>) -> Vec<String> {
    let list_cases = |character: char| {
        let upper_case = character.to_uppercase().next().filter(|_| character.to_uppercase().len() == 1);
        let mut cases = [upper_case, character.to_lowercase().next()].map(|case| case.unwrap_or(character));
        cases.sort();
        cases
    };
    let cases: Vec<_> = prefix.chars().map(list_cases).collect();
    let (mut spellings, mut start) =
        (Vec::new(), (!prefix.is_empty()).then(|| String::from_iter(cases.iter().map(|pair| pair[0]))));
    while let Some(number) = start.and_then(|start| find_next(&start)) {
        let characters: Vec<_> = number.chars().take(cases.len()).collect();
        let match_count =
            characters.iter().zip(&cases).take_while(|(character, pair)| pair.contains(character)).count();
        spellings.extend((match_count == cases.len()).then(|| String::from_iter(&characters)));
        // The lowest spelling above `characters`.
        start = (0..characters.len().min(match_count + 1)).rev().find_map(|index| {
            let next = cases[index].iter().find(|case| **case > characters[index])?;
            Some(
                characters[..index]
                    .iter()
                    .chain([next])
                    .chain(cases[index + 1..].iter().map(|pair| &pair[0]))
                    .collect(),
            )
        });
    }
    spellings
}

/// Replaces `number` by the saved one that an import would take it for. Only a node that keeps books has that index.
pub(super) async fn match_look_alike(
    state: &AppState,
    id: TrustlineId,
    kind: DocumentKind,
    number: &mut String,
) -> Result<(), ApiError> {
    let (books, typed_number) = (state.books.clone(), number.clone());
    let links = state.engine.look_up(move |node| node.find_link(id).into_iter().collect()).await;
    let find_number = move |ledger: &Reader| {
        Ok(books.run_link_query(ledger, Some(&links), |snapshot| {
            Receivables { snapshot, ledger }.find_saved_number(id, kind, &typed_number)
        })?)
    };
    if state.books.is_in_use()
        && let Some(saved_number) = state.read_ledger(find_number).await?
    {
        *number = saved_number;
    }
    Ok(())
}

/// Removes the surrounding spaces of `numbers`, as saving those invoices did. An earlier release saved them with spaces.
pub(super) async fn trim_invoice_numbers(state: &AppState, id: TrustlineId, numbers: &mut [String]) {
    for number in numbers.iter_mut().take(MAX_NAMED_INVOICES).filter(|number| number.trim() != *number) {
        let keys = Side::ALL.map(|issuer| DocumentKey { issuer, kind: DocumentKind::Invoice, number: number.clone() });
        let is_saved = move |node: &Node| {
            node.find_link(id).is_some_and(|link| keys.iter().any(|key| node.find_document(link, key).is_some()))
        };
        if !state.engine.look_up(is_saved).await {
            *number = number.trim().into();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_every_letter_case_of_a_prefix() {
        let numbers = ["7", "I", "INV-1", "INV-2", "INVOICE", "Inn", "Inv-3", "P-1", "iNv-4", "inv", "x", "Än-1"];
        let find_next = |start: &str| numbers.into_iter().filter(|number| *number >= start).min().map(String::from);
        assert_eq!(list_spellings("inV-", find_next), ["INV-", "Inv-", "iNv-"]);
        assert_eq!(list_spellings("äN", find_next), ["Än"]);
        assert!(list_spellings("Q", find_next).is_empty());
    }
}
