//! What an import reads from the books: the documents that this firm has issued, and what has paid or holds them.

use std::collections::HashSet;

use jiff::civil::Date;
use rusqlite::{Params, Row, params};
use sinbrook_protocol::ledger::{DocumentKind, DocumentRecord, TrustlineState};
use sinbrook_protocol::{Amount, LinkId, Time};

use super::database::{EntryId, HistoryEventKind, InvoiceStatus, ItemKind};
use super::period::get_day_start;
use super::projection::read_state;
use super::{LedgerReader, ReportError, Snapshot};
use crate::calendar::{to_civil_date, to_protocol_date};
use crate::import::IMPORT_NUMBER_PREFIX;
use crate::sql::query_rows;

const LAST_DIGITS_FILTER: &str =
    "substr(number_key, length(rtrim(number_key, '0123456789')) + 1) IN (SELECT value FROM json_each(?))";
const SELECT_RECEIVABLES: &str =
    "SELECT id, booked_at, kind, number, amount, issue_date, remainder, credited_amount FROM items WHERE direction = 0";

/// The debts owed to this firm, at one moment.
#[derive(Clone, Copy)]
pub struct Receivables<'a> {
    /// The books.
    pub snapshot: &'a Snapshot,
    /// The ledger that they cover.
    pub ledger: &'a dyn LedgerReader,
}

/// An invoice, a credit note or a payment that this firm has issued.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields mirror those of Document")]
pub struct Receivable {
    pub link: LinkId,
    /// The sequence number of its entry, once it is saved.
    pub sequence: Option<u64>,
    pub kind: DocumentKind,
    pub number: String,
    pub amount: Amount,
    pub issue_date: Option<Date>,
    /// `None` until it is saved.
    pub booking_date: Option<Date>,
    pub remainder: Amount,
    /// What credit notes have cancelled of it, also of its settled part.
    pub credited_amount: Amount,
}

impl Receivable {
    /// Returns a document that is not saved yet.
    pub fn new(link: LinkId, kind: DocumentKind, number: String, amount: Amount, issue_date: Option<Date>) -> Self {
        let (sequence, booking_date, credited_amount) = Default::default();
        Self { link, sequence, kind, number, amount, issue_date, booking_date, remainder: amount, credited_amount }
    }
}

/// A part of an invoice that one entry paid.
#[derive(Clone, Debug)]
pub(crate) struct Reduction {
    pub invoice: String,
    pub amount: Amount,
    /// For a lift it is the lift's own time, also if its remainder has paid the invoice later.
    pub booked_at: Time,
    /// The kind and number of the credit note or payment, or `None` for a set-off.
    pub source: Option<(DocumentKind, String)>,
}

/// A part of this firm's credit note or payment that was cancelled against a debt of this firm.
#[derive(Clone, Debug)]
pub(crate) struct Refund {
    /// The number of that credit.
    pub credit: String,
    pub amount: Amount,
    pub booked_at: Time,
    /// A lift cancelled it, so a notice has it.
    pub is_set_off: bool,
}

/// What the entry of a payment or a credit note did to one invoice.
#[derive(Clone, Debug)]
pub(crate) struct AppliedCredit {
    pub sequence: u64,
    pub kind: DocumentKind,
    pub number: String,
    pub paid_amount: Amount,
    /// By how much the ledger lowered the holds of imports.
    pub released_amount: Amount,
    /// That of the invoice afterwards.
    pub remainder: Amount,
}

/// A part of an invoice that one hold covers.
#[derive(Clone, Debug)]
pub struct HeldShare {
    /// The number of the hold.
    pub hold: String,
    /// The sequence number of its entry.
    pub hold_sequence: u64,
    /// The number of the invoice.
    pub invoice: String,
    /// The part that is held.
    pub amount: Amount,
    /// The hold is the peer's announcement. Otherwise it is this firm's own.
    pub is_announced: bool,
}

impl Receivables<'_> {
    /// Returns the state of `link` whose stored rows are in the books.
    pub(crate) fn read_state(self, link: LinkId) -> Result<TrustlineState, ReportError> {
        read_state(&self.snapshot.connection, self.snapshot.get_link_trustline(link))
    }

    /// Returns this firm's document in entry `sequence` of `link`.
    pub(crate) fn find_by_sequence(self, link: LinkId, sequence: u64) -> Result<Option<Receivable>, ReportError> {
        Ok(self.query_receivables("id = ? AND kind < 3", [EntryId::new(link, sequence).0])?.pop())
    }

    /// Returns the latest `limit` documents with `number_key`, on `link` or on all trustlines.
    pub(crate) fn find_by_number(
        self,
        number_key: &str,
        link: Option<LinkId>,
        limit: u32,
    ) -> Result<Vec<Receivable>, ReportError> {
        let (first_id, last_id) = EntryId::get_range(link);
        // SQLite prepares a statement again for each value of a bare parameter in LIMIT.
        let filter = "number_key = ? AND id BETWEEN ? AND ? ORDER BY id DESC LIMIT +?";
        self.query_receivables(filter, params![number_key, first_id, last_id, limit])
    }

    /// Returns whether the number key of an invoice on any trustline is `prefix` and further parts.
    pub(crate) fn has_series(self, prefix: &str) -> Result<bool, ReportError> {
        let filter = "number_key > ?1 || ' ' AND number_key < ?1 || '!' AND +kind = 0 LIMIT 1";
        Ok(!self.query_receivables(filter, [prefix])?.is_empty())
    }

    /// Returns the number of invoices that have a remainder, on all trustlines.
    pub(crate) fn count_open_invoices(self) -> Result<usize, ReportError> {
        let sql = "SELECT count(*) FROM items WHERE direction = 0 AND kind = 0 AND remainder > 0";
        Ok(self.snapshot.connection.query_row(sql, (), |row| row.get::<_, u32>(0))? as usize)
    }

    /// Returns the documents of `link` that have a remainder, oldest first.
    pub(crate) fn list_open_documents(self, link: LinkId) -> Result<Vec<Receivable>, ReportError> {
        let filter = "+kind < 3 AND remainder > 0 AND id BETWEEN ? AND ? ORDER BY id";
        self.query_receivables(filter, EntryId::get_range(Some(link)))
    }

    /// Returns those of them that are credits or partly paid, without reading the others.
    pub(crate) fn list_credits_and_reduced_invoices(self, link: LinkId) -> Result<Vec<Receivable>, ReportError> {
        let filter = "remainder > 0 AND (kind > 0 OR remainder < amount) AND +kind < 3 AND id >> 40 = ? ORDER BY id";
        self.query_receivables(filter, [link.0])
    }

    /// Returns the open invoices of `link` that restore the debt of a returned payment.
    pub(crate) fn list_open_returns(self, link: LinkId) -> Result<Vec<Receivable>, ReportError> {
        let filter =
            "+kind = 0 AND remainder > 0 AND id BETWEEN ? AND ? AND number GLOB 'return ????-??-?? *' ORDER BY id";
        self.query_receivables(filter, EntryId::get_range(Some(link)))
    }

    /// Returns the open and the paid ones that were saved on `first_date` or later.
    pub(crate) fn list_returns(self, link: LinkId, first_date: Date) -> Result<Vec<Receivable>, ReportError> {
        let ((first_id, last_id), first_time) =
            (EntryId::get_range(Some(link)), get_day_start(to_protocol_date(first_date)));
        let filter = "+kind = 0 AND id BETWEEN ? AND ? AND +booked_at >= ? AND number GLOB 'return ????-??-?? *'";
        self.query_receivables(filter, [first_id, last_id, first_time.0])
    }

    /// Returns the open invoices of all trustlines whose number keys end with exactly one of the digit `suffixes`.
    pub(crate) fn list_open_by_last_digits(self, suffixes: &HashSet<String>) -> Result<Vec<Receivable>, ReportError> {
        use InvoiceStatus::*;
        let statuses = [Open, PartlyPaid, Held, AwaitingApproval].map(|status| (status as i64).to_string()).join(", ");
        let filter = format!("kind < 3 AND status IN ({statuses}) AND {LAST_DIGITS_FILTER}");
        self.query_receivables(&filter, [serde_json::to_string(suffixes)?])
    }

    /// Returns the invoices and credit notes of `link` whose number keys end with exactly one of the digit `suffixes`.
    pub(crate) fn list_by_last_digits(
        self,
        link: LinkId,
        suffixes: &HashSet<String>,
    ) -> Result<Vec<Receivable>, ReportError> {
        let filter = &format!("+kind < 2 AND id BETWEEN ? AND ? AND {LAST_DIGITS_FILTER}");
        let (first_id, last_id) = EntryId::get_range(Some(link));
        self.query_receivables(filter, params![first_id, last_id, serde_json::to_string(suffixes)?])
    }

    /// Returns this firm's documents of `kind` on `link`, oldest first.
    pub(crate) fn list_own_documents(
        self,
        link: LinkId,
        kind: DocumentKind,
    ) -> Result<Vec<DocumentRecord>, ReportError> {
        let trustline = self.snapshot.get_link_trustline(link);
        trustline.list_documents(self.ledger, trustline.side, kind)
    }

    /// Returns the number of each invoice that the credit in entry `sequence` of `link` has paid, with the amount.
    pub(crate) fn list_paid_invoices(self, link: LinkId, sequence: u64) -> Result<Vec<(String, Amount)>, ReportError> {
        let sql = "SELECT number, allocations.amount FROM allocations CROSS JOIN items ON id = item_id
                   WHERE entry_id BETWEEN ?1 AND ?2 AND source_id = ?1 AND kind = 0 ORDER BY entry_id, item_id";
        let ids = [EntryId::new(link, sequence).0, EntryId::get_range(Some(link)).1];
        Ok(query_rows(&self.snapshot.connection, sql, ids, |row| Ok((row.get(0)?, Amount(row.get(1)?))))?)
    }

    /// Returns the credits after entry `sequence` of `link` whose own entries paid a held invoice, oldest first, each
    /// with the number of that invoice.
    pub(crate) fn list_later_credits(
        self,
        link: LinkId,
        sequence: u64,
    ) -> Result<Vec<(String, AppliedCredit)>, ReportError> {
        let sql = "SELECT entry_id, credit.kind, credit.number, allocations.amount, allocations.remainder,
                       (SELECT ifnull(sum(amount), 0) FROM invoice_events AS events WHERE events.item_id = allocations.item_id
                        AND events.entry_id = allocations.entry_id AND events.kind = ? AND events.number GLOB ?),
                       invoice.number
                   FROM allocations CROSS JOIN items AS credit ON credit.id = source_id
                   CROSS JOIN items AS invoice ON invoice.id = item_id
                   WHERE entry_id > ? AND entry_id <= ? AND +source_id = entry_id AND credit.kind IN (1, 2)
                   AND credit.direction = 0 AND invoice.held_amount > 0 ORDER BY entry_id";
        let decode_row = |row: &Row<'_>| {
            let credit = AppliedCredit {
                sequence: EntryId(row.get(0)?).get_sequence(),
                kind: to_document_kind(row.get(1)?),
                number: row.get(2)?,
                paid_amount: Amount(row.get(3)?),
                remainder: Amount(row.get(4)?),
                released_amount: Amount(row.get(5)?),
            };
            Ok((row.get(6)?, credit))
        };
        let (first_id, last_id) = (EntryId::new(link, sequence).0, EntryId::get_range(Some(link)).1);
        let parameters = (HistoryEventKind::Release, format!("{IMPORT_NUMBER_PREFIX}*"), first_id, last_id);
        Ok(query_rows(&self.snapshot.connection, sql, parameters, decode_row)?)
    }

    /// Returns the parts of this firm's credit notes and payments on `link` that have paid no invoice since
    /// `first_date`, because a lift or a credit of the peer cancelled them.
    pub(crate) fn list_refunds(self, link: LinkId, first_date: Date) -> Result<Vec<Refund>, ReportError> {
        let sql = "SELECT iif(item.direction = 0, item.number, source.number), allocations.amount,
                          allocations.booked_at, 3 IN (item.kind, source.kind), entry_id
                   FROM allocations CROSS JOIN items AS item ON item.id = item_id
                   CROSS JOIN items AS source ON source.id = source_id
                   WHERE entry_id BETWEEN ? AND ? AND allocations.booked_at >= ? AND item.kind > 0
                   AND item.direction != source.direction AND iif(item.direction = 0, item.kind, source.kind) < 3";
        let decode_row = |row: &Row<'_>| {
            let (amount, booked_at) = (Amount(row.get(1)?), Time(row.get(2)?));
            let booked_at = if row.get(3)? { self.get_export_time(EntryId(row.get(4)?), booked_at) } else { booked_at };
            Ok(Refund { credit: row.get(0)?, amount, booked_at, is_set_off: row.get(3)? })
        };
        let ((first_id, last_id), first_time) =
            (EntryId::get_range(Some(link)), get_day_start(to_protocol_date(first_date)));
        Ok(query_rows(&self.snapshot.connection, sql, [first_id, last_id, first_time.0], decode_row)?)
    }

    /// Returns the export time and the unapplied remainder of each lift on `link` whose debt a payment had overtaken.
    pub(crate) fn list_unapplied_lifts(self, link: LinkId) -> Result<Vec<(Time, Amount)>, ReportError> {
        let sql = "SELECT booked_at, remainder, id FROM items
                   WHERE remainder > 0 AND (kind > 0 OR remainder < amount) AND +kind = 3 AND direction = 0 AND id >> 40 = ?";
        Ok(query_rows(&self.snapshot.connection, sql, [link.0], |row| {
            Ok((self.get_export_time(EntryId(row.get(2)?), Time(row.get(0)?)), Amount(row.get(1)?)))
        })?)
    }

    /// Returns the payments of `link` that were saved on `first_date` or later, oldest first.
    pub(crate) fn list_payments(self, link: LinkId, first_date: Date) -> Result<Vec<Receivable>, ReportError> {
        let first_time = get_day_start(to_protocol_date(first_date)).0;
        self.query_receivables(
            "kind = 2 AND id >> 40 = ? AND booked_at >= ? ORDER BY booked_at",
            params![link.0, first_time],
        )
    }

    /// Returns the day of the set-offs in the notice of `link` with `ordinal`.
    pub(crate) fn find_notice_date(
        self,
        link: LinkId,
        ordinal: u32,
    ) -> Result<Option<sinbrook_protocol::Date>, ReportError> {
        let sql = "SELECT date FROM notices WHERE link = ? AND ordinal = ?";
        let dates = query_rows(&self.snapshot.connection, sql, [link.0, ordinal], |row| row.get(0))?;
        Ok(dates.into_iter().next().map(sinbrook_protocol::Date))
    }

    /// Returns what the set-offs in the notice of `link` with `ordinal` have taken from this firm's receivables.
    pub(crate) fn find_notice_amount(self, link: LinkId, ordinal: u32) -> Result<Option<Amount>, ReportError> {
        let sql = "SELECT receivable + bilateral FROM notices WHERE link = ? AND ordinal = ?";
        Ok(query_rows(&self.snapshot.connection, sql, [link.0, ordinal], |row| Ok(Amount(row.get(0)?)))?.pop())
    }

    /// Returns the time under which the accounting program gets the set-off of entry `id`.
    fn get_export_time(self, id: EntryId, booked_at: Time) -> Time {
        self.snapshot.get_link_trustline(id.get_link()).export_closings.get_export_time(id.get_sequence(), booked_at)
    }

    /// Returns everything that has paid the invoices in the entries `sequences` of `link`, oldest first.
    pub(crate) fn list_reductions(self, link: LinkId, sequences: &[u64]) -> Result<Vec<Reduction>, ReportError> {
        let ids: Vec<_> = sequences.iter().map(|sequence| EntryId::new(link, *sequence).0).collect();
        let parameters =
            (ids.iter().min().unwrap_or(&i64::MAX), EntryId::get_range(Some(link)).1, serde_json::to_string(&ids)?);
        self.query_reductions("+item_id IN (SELECT value FROM json_each(?))", parameters)
    }

    /// Returns everything that has paid this firm's invoices on `link` since `first_date`, oldest first.
    pub(crate) fn list_recent_reductions(self, link: LinkId, first_date: Date) -> Result<Vec<Reduction>, ReportError> {
        let ((first_id, last_id), first_time) =
            (EntryId::get_range(Some(link)), get_day_start(to_protocol_date(first_date)));
        let filter = "allocations.booked_at >= ? AND invoice.kind = 0 AND invoice.direction = 0";
        self.query_reductions(filter, [first_id, last_id, first_time.0])
    }

    /// `parameters` start with the first and the last entry id.
    fn query_reductions(self, filter: &str, parameters: impl Params) -> Result<Vec<Reduction>, ReportError> {
        let sql = &format!(
            "SELECT invoice.number, allocations.amount, iif(source.kind = 3, source.booked_at, allocations.booked_at),
                          nullif(source.kind, 3), source.number, iif(source.kind = 3, source_id, entry_id)
                   FROM allocations CROSS JOIN items AS invoice ON invoice.id = item_id
                   LEFT JOIN items AS source ON source.id = source_id
                   WHERE entry_id BETWEEN ? AND ? AND {filter} ORDER BY entry_id"
        );
        let decode_row = |row: &Row<'_>| {
            let source = row.get::<_, Option<ItemKind>>(3)?.map(to_document_kind).zip(row.get(4)?);
            let (entry_id, booked_at) = (EntryId(row.get(5)?), Time(row.get(2)?));
            let booked_at = if source.is_none() { self.get_export_time(entry_id, booked_at) } else { booked_at };
            Ok(Reduction { invoice: row.get(0)?, amount: Amount(row.get(1)?), booked_at, source })
        };
        Ok(query_rows(&self.snapshot.connection, sql, parameters, decode_row)?)
    }

    /// Returns what this firm's holds and the peer's announcements cover on `link`.
    pub(crate) fn list_held_shares(self, link: LinkId) -> Result<Vec<HeldShare>, ReportError> {
        self.query_held_shares(link, "is_payment OR is_own")
    }

    /// Returns the parts of the holds on this firm's invoices on `link` that credits after entry `sequence` have ended.
    /// None is marked as announced.
    pub(crate) fn list_ended_shares(self, link: LinkId, sequence: u64) -> Result<Vec<HeldShare>, ReportError> {
        let sql = "SELECT ended.number, invoice.number, ended.amount, held.entry_id
                   FROM allocations CROSS JOIN invoice_events AS ended USING (item_id, entry_id)
                   CROSS JOIN invoice_events AS held ON held.item_id = ended.item_id AND held.number = ended.number
                   CROSS JOIN items AS invoice ON invoice.id = ended.item_id
                   WHERE allocations.entry_id > ? AND allocations.entry_id <= ? AND +source_id = allocations.entry_id
                   AND ended.kind = ? AND held.kind = ? AND invoice.direction = 0";
        let decode_row = |row: &Row<'_>| {
            Ok(HeldShare {
                hold: row.get(0)?,
                hold_sequence: EntryId(row.get(3)?).get_sequence(),
                invoice: row.get(1)?,
                amount: Amount(row.get(2)?),
                is_announced: false,
            })
        };
        let (first_id, last_id) = (EntryId::new(link, sequence).0, EntryId::get_range(Some(link)).1);
        let parameters = (first_id, last_id, HistoryEventKind::Release, HistoryEventKind::Hold);
        Ok(query_rows(&self.snapshot.connection, sql, parameters, decode_row)?)
    }

    /// Returns what the peer's disputes cover on `link`.
    pub(crate) fn list_disputed_shares(self, link: LinkId) -> Result<Vec<HeldShare>, ReportError> {
        self.query_held_shares(link, "NOT is_payment AND NOT is_own")
    }

    fn query_held_shares(self, link: LinkId, filter: &str) -> Result<Vec<HeldShare>, ReportError> {
        // The plus sign drops the affinity of `holds.id`, with which SQLite could not use the key of `held_items`.
        let sql = &format!(
            "SELECT holds.number, items.number, held_items.amount, is_payment, holds.id
                   FROM holds CROSS JOIN held_items ON hold_id = +holds.id CROSS JOIN items ON items.id = item_id
                   WHERE holds.id BETWEEN ? AND ? AND holds.direction = 0 AND ({filter})"
        );
        let decode_row = |row: &Row<'_>| {
            Ok(HeldShare {
                hold: row.get(0)?,
                hold_sequence: EntryId(row.get(4)?).get_sequence(),
                invoice: row.get(1)?,
                amount: Amount(row.get(2)?),
                is_announced: row.get(3)?,
            })
        };
        Ok(query_rows(&self.snapshot.connection, sql, EntryId::get_range(Some(link)), decode_row)?)
    }

    fn query_receivables(self, filter: &str, parameters: impl Params) -> Result<Vec<Receivable>, ReportError> {
        let decode_row = |row: &Row<'_>| {
            Ok(Receivable {
                link: EntryId(row.get(0)?).get_link(),
                sequence: Some(EntryId(row.get(0)?).get_sequence()),
                booking_date: Some(to_civil_date(Time(row.get(1)?).get_date())),
                kind: to_document_kind(row.get(2)?),
                number: row.get(3)?,
                amount: Amount(row.get(4)?),
                issue_date: row.get::<_, Option<i32>>(5)?.map(sinbrook_protocol::Date).map(to_civil_date),
                remainder: Amount(row.get(6)?),
                credited_amount: Amount(row.get(7)?),
            })
        };
        let sql = format!("{SELECT_RECEIVABLES} AND {filter}");
        Ok(query_rows(&self.snapshot.connection, &sql, parameters, decode_row)?)
    }
}

/// The queries select no lift.
fn to_document_kind(kind: ItemKind) -> DocumentKind {
    match kind {
        ItemKind::Invoice => DocumentKind::Invoice,
        ItemKind::CreditNote => DocumentKind::CreditNote,
        ItemKind::Payment | ItemKind::Lift => DocumentKind::Payment,
    }
}
