//! The bank rows that take several documents: those that name too many invoices for one, and those that are recorded in parts.

use sinbrook_protocol::ledger::{CreditOrigin, DocumentKind, MAX_NAMED_INVOICES};
use sinbrook_protocol::{Amount, TrustlineId};

use super::Account;
use super::numbers::{format_number, split_number};

/// Ends the number of each further document of a row. It has the prefix of its row, but is no row itself.
const PIECE_SUFFIX: &str = " rest";

/// What one document has of a row.
pub(super) struct Piece {
    pub number: String,
    pub amount: Amount,
    pub invoices: Vec<String>,
}

/// Returns the number of the further document with `key` of the row with `prefix` on `trustline`.
pub(super) fn format_piece_number(prefix: &str, trustline: TrustlineId, key: &str) -> String {
    format_number(prefix, trustline, key) + PIECE_SUFFIX
}

pub(super) fn is_piece(number: &str) -> bool {
    number.ends_with(PIECE_SUFFIX)
}

impl Account<'_> {
    /// Returns the numbers of this firm's documents of `kind` that start with `prefix`, one for each row.
    pub(super) fn list_row_numbers(&self, kind: DocumentKind, prefix: &str) -> Vec<String> {
        let numbers = self.list_own_numbers(kind, prefix, usize::MAX).into_iter();
        numbers.filter(|number| !is_piece(number)).collect()
    }

    /// Returns the documents that `row` still needs, as pending credits of `origin` or else as payments. With those that
    /// the log has, they add up to its amount. The one with its own number is the last, so a kill leaves the row unknown.
    pub(super) fn split_row(&mut self, mut row: Piece, origin: Option<CreditOrigin>) -> Vec<Piece> {
        if origin == Some(CreditOrigin::UnclearDebit) {
            // The invoice that records a return names none.
            row.invoices.truncate(MAX_NAMED_INVOICES);
        }
        let (row_number, id, side) = (row.number.clone(), self.view.id, self.view.side);
        let prefix = split_number(&row_number).map_or("", |(prefix, ..)| prefix);
        let mut numbers =
            (1..).map(|index| format_piece_number(prefix, id, &format!("{row_number} {index}"))).peekable();
        let (kinds, mut pieces) = ([DocumentKind::PendingCredit, DocumentKind::Payment], Vec::new());
        while let Some(number) = numbers.peek().filter(|_| !row.invoices.is_empty())
            && let Some(earlier) = kinds.into_iter().find_map(|kind| self.find_own_document(kind, number))
            && let Some(amount) = earlier.get_amount().filter(|amount| *amount < row.amount)
        {
            let mut deciding_kinds = [DocumentKind::Payment, DocumentKind::Dismissal].into_iter();
            let is_open = origin.is_none() && deciding_kinds.all(|kind| self.find_own_document(kind, number).is_none());
            let invoices = earlier.get_named_invoices().to_vec();
            row.amount -= amount;
            row.invoices.retain(|number| !invoices.contains(number));
            pieces.extend(is_open.then_some(Piece { number: earlier.number, amount, invoices }));
            numbers.next();
        }
        if row.invoices.len() > MAX_NAMED_INVOICES {
            let creditor = origin.map_or(side, |origin| origin.get_creditor(side));
            let read_remainder = |number: String| {
                let item = self.state.find_invoice(creditor, &number, self.log);
                let queued =
                    self.find_own_record(DocumentKind::Invoice, &number).filter(|record| record.sequence == u64::MAX);
                let queued_amount = queued.filter(|_| creditor == side).and_then(|record| record.document.get_amount());
                (number, item.map(|item| item.remainder).or(queued_amount).unwrap_or_default())
            };
            let mut invoices = Vec::from_iter(std::mem::take(&mut row.invoices).into_iter().map(read_remainder));
            invoices.sort_by_key(|(_, remainder)| *remainder == Amount::ZERO);
            let mut rest = row.amount;
            for (index, chunk) in invoices.chunks(MAX_NAMED_INVOICES).enumerate() {
                let amount = rest.min(Amount::sum_capped(chunk.iter().map(|(_, remainder)| *remainder)));
                let invoices = chunk.iter().map(|(number, _)| number.clone()).collect();
                rest -= amount;
                if index == 0 {
                    row.invoices = invoices;
                } else if amount > Amount::ZERO {
                    row.amount -= amount;
                    pieces.push(Piece { number: numbers.next().expect("the range is unbounded"), amount, invoices });
                }
            }
        }
        pieces.push(row);
        pieces
    }
}
