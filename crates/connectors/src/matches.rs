//! The parties and the documents of the books that the import takes for those of each trustline.
//!
//! A connector has no matching rules of its own, so each document that an import makes clearable can be booked.

use std::collections::HashMap;
use std::sync::Arc;

use sinbrook_formats::import::matching::RowMatch;
use sinbrook_formats::import::{FileSide, ImportError, ImportItem, ParsedFile};
use sinbrook_formats::numbers::{get_number_key, remove_year};
use sinbrook_reports::Direction;
use sinbrook_reports::exports::{Booking, parse_reference};
use sinbrook_reports::notices::format_notice_number;

use crate::{ConnectorError, Result, create_statement_files};

/// Matches the rows of a statement as an import does.
pub type Matcher = Arc<dyn Fn(&[ParsedFile]) -> std::result::Result<Vec<RowMatch>, ImportError> + Send + Sync>;

/// The start of a trustline's references, and the direction of one of its accounts.
type AccountKey = (String, u8);

/// `P` is the program's id of a party.
#[derive(Default, PartialEq)]
pub(crate) struct Matches<P> {
    parties: HashMap<AccountKey, Vec<P>>,
    /// By account and key of the trustline's number.
    rows: HashMap<(AccountKey, String), Vec<usize>>,
}

fn get_account_key(reference: &str, direction: Direction) -> AccountKey {
    (parse_reference(reference).map_or("", |(prefix, _)| prefix).into(), direction as u8)
}

/// Returns the key of a trustline's `number`, with the year that tells it from an earlier document of that number.
fn get_document_key(number: &str) -> String {
    get_number_key(number) + &number[remove_year(number).len()..]
}

/// Returns a row of the party with `name` and `code`. `row` identifies its record in the books.
pub(crate) fn build_party_item(row: usize, name: Option<&String>, code: Option<&String>) -> ImportItem {
    ImportItem {
        row: Some(row as u64),
        counterparty: name.cloned().unwrap_or_default(),
        counterparty_aliases: code.into_iter().filter(|code| !code.is_empty()).cloned().collect(),
        has_open_amount: true,
        ..ImportItem::default()
    }
}

impl<P: Clone + Default + PartialEq> Matches<P> {
    /// Matches the statement `files`. `get_party` returns the party of a row.
    pub fn from_statement(
        matcher: &Matcher,
        mut files: Vec<ParsedFile>,
        get_party: impl Fn(usize) -> P,
    ) -> Result<Self> {
        // The import refuses an invoice in another currency, but a set-off must not be booked beside it.
        files.iter_mut().flat_map(|file| &mut file.items).for_each(|item| item.currency = None);
        let (mut row_matches, mut matches) = (matcher(&files)?, Self::default());
        row_matches.sort_by_key(|item| (!item.has_code, item.row));
        for RowMatch { row, side, trustline_id, number, has_set_off_without_year, .. } in row_matches {
            let direction = if side == FileSide::Receivables { Direction::Receivable } else { Direction::Payable };
            let (key, party) = ((format_notice_number(trustline_id, ""), direction as u8), get_party(row as usize));
            let parties = matches.parties.entry(key.clone()).or_default();
            if !parties.contains(&party) {
                parties.push(party);
            }
            // Release 0.5.0 has booked its set-offs without the year.
            if has_set_off_without_year {
                matches.rows.entry((key.clone(), get_number_key(&number))).or_default().insert(0, row as usize);
            }
            if !number.is_empty() {
                matches.rows.entry((key, get_document_key(&number))).or_default().push(row as usize);
            }
        }
        Ok(matches)
    }

    /// Matches all `parties` of the books, each with its name and its code.
    pub fn from_parties(matcher: &Matcher, parties: &[(P, Option<&String>, Option<&String>)]) -> Result<Self> {
        let items = parties.iter().enumerate().map(|(row, (_, name, code))| build_party_item(row, *name, *code));
        let files = create_statement_files().map(|file| ParsedFile { payments: items.clone().collect(), ..file });
        Self::from_statement(matcher, files.into(), |row| parties[row].0.clone())
    }

    /// Returns the rows of the document that a line of the set-off `reference` names as `number`.
    pub fn find_rows(&self, reference: &str, direction: Direction, number: &str) -> &[usize] {
        self.rows.get(&(get_account_key(reference, direction), get_document_key(number))).map_or(&[], Vec::as_slice)
    }

    /// Returns at least one party whose balance counts for the account `direction` of `booking`: those with a document on
    /// it, or else those of `all_parties`, or else those with a document on the opposite account.
    pub fn find_parties<'a>(
        &'a self,
        all_parties: &'a Self,
        booking: &Booking,
        direction: Direction,
    ) -> Result<&'a [P]> {
        let candidates =
            [(self, direction), (all_parties, direction), (self, Direction::Receivable), (self, Direction::Payable)];
        let find_parties = |(matches, direction): (&'a Self, _)| {
            matches.parties.get(&get_account_key(&booking.lines[0].reference, direction)).map(Vec::as_slice)
        };
        candidates.into_iter().find_map(find_parties).ok_or_else(|| {
            ConnectorError(format!(
                "no single party matches {:?}; give its trustline the code or the exact name of its party as the account code",
                booking.peer_name
            ))
        })
    }
}
