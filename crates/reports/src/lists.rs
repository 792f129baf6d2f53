//! The lists of invoices, of credit notes and payments, and of open holds, newest first.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use jiff::{Timestamp, civil};
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{to_civil_date, to_timestamp};
use sinbrook_protocol::ledger::{HoldReason, Side};
use sinbrook_protocol::{Amount, Time, TrustlineId};
use sinbrook_sqlite::sql::{query_row, query_rows};
use utoipa::{IntoParams, ToSchema};

use super::accounts::DebtPart;
use super::backlog::{Backlog, has_credit};
use super::cursor::{Cursor, build_page};
use super::database::{Direction, EntryId, InvoiceStatus, Item, ItemKind};
use super::page_scan::{Criteria, PageScan};
use super::snapshot::Snapshot;
use super::{Page, PeerReference, ReportError, Search, Trustline};

/// How often a page scans on because unbooked set-offs have paid its rows. Then it has those booked.
const MAX_SCAN_COUNT: usize = 4;

/// The filters that both lists have.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// Only this trustline.
    pub trustline_id: Option<TrustlineId>,
    /// Only the peers' debts, or only this firm's.
    #[param(inline)]
    pub(super) direction: Option<Direction>,
    /// A part of the number or of the peer's name or account code, in either letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    pub search: Search,
}

/// The filter that only the list of invoices has.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct InvoiceFilter {
    /// Only invoices with this status. `unpaid` is every status but `paid` and `credited`.
    #[param(inline)]
    status: Option<StatusFilter>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum StatusFilter {
    Unpaid,
    Open,
    PartlyPaid,
    Held,
    AwaitingApproval,
    Paid,
    Credited,
}

/// The filter that only the list of credit notes and payments has.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CreditFilter {
    /// Only credit notes, only payments, only set-offs on account, or only the credit of statements of open amounts.
    #[param(inline)]
    kind: Option<CreditKind>,
}

#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum CreditKind {
    CreditNote,
    Payment,
    SetOff,
    StatedCredit,
}

/// The filter that only the list of holds has.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HoldFilter {
    /// Only `dispute` holds, or only `payment` announcements.
    #[param(value_type = Option<String>)]
    pub reason: Option<HoldReason>,
}

/// The fields that identify a listed document.
#[derive(Serialize, ToSchema)]
pub(super) struct ListedDocument {
    #[serde(flatten)]
    peer: PeerReference,
    direction: Direction,
    sequence: u64,
    number: String,
    booked_at: Timestamp,
    amount: Amount,
}

/// A saved invoice.
#[derive(Serialize, ToSchema)]
pub struct ListedInvoice {
    #[serde(flatten)]
    document: ListedDocument,
    issue_date: Option<civil::Date>,
    due_date: Option<civil::Date>,
    /// What no set-off, payment or credit note has paid.
    remainder: Amount,
    /// The part of the remainder that is held or awaits approval.
    held_amount: Amount,
    /// The part of the remainder that provisional set-offs would pay if they became final now. Do not pay it by transfer.
    provisional: Amount,
    /// The further parts of the remainder that no set-off may pay, apart from set-off terms. A late invoice that a credit
    /// note has closed stays `excluded`, because that amount of the other invoices waits for its release.
    causes: Vec<DebtPart>,
    status: InvoiceStatus,
}

/// A saved credit note or payment, or a set-off or a stated credit while a part of it is unapplied.
#[derive(Serialize, ToSchema)]
pub struct ListedCredit {
    #[serde(flatten)]
    document: ListedDocument,
    kind: CreditKind,
    /// The issue date of a credit note, or the value date of a payment.
    date: Option<civil::Date>,
    /// The part that has paid no invoice yet.
    unapplied: Amount,
}

/// A dispute or an announced payment that is neither released nor confirmed.
#[derive(Serialize, ToSchema)]
pub struct ListedHold {
    #[serde(flatten)]
    document: ListedDocument,
    /// `dispute` or `payment`.
    #[schema(value_type = String)]
    reason: HoldReason,
    /// This firm issued it, and can release it.
    is_own: bool,
    /// The numbers of the invoices that it still covers. `amount` is the sum of what it covers of them.
    invoices: Vec<String>,
    /// What it covered at first. For an announcement that is the amount of the transfer.
    original_amount: Amount,
}

impl ListedDocument {
    pub fn new(
        snapshot: &Snapshot,
        id: EntryId,
        booked_at: Time,
        direction: Direction,
        number: String,
        amount: Amount,
    ) -> Self {
        Self {
            peer: snapshot.get_trustline(id).get_peer_reference(),
            direction,
            sequence: id.get_sequence(),
            number,
            booked_at: to_timestamp(booked_at),
            amount,
        }
    }
}

impl Filter {
    /// Prepares to find a page and the first row of the next.
    fn start_scan<'a>(
        &self,
        snapshot: &'a Snapshot,
        states: RangeInclusive<i64>,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<PageScan<'a>, ReportError> {
        let (link, search) = (snapshot.find_link(self.trustline_id)?, self.search.clone());
        let criteria = Criteria { link, direction: self.direction, states, search };
        Ok(PageScan::new(snapshot, criteria, cursor.unwrap_or(Cursor::MAX), limit + 1))
    }
}

/// Returns up to `limit` invoices that follow `cursor`.
pub fn list_invoices(
    snapshot: &Snapshot,
    filter: &Filter,
    invoice_filter: &InvoiceFilter,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<ListedInvoice>, ReportError> {
    use InvoiceStatus::{AwaitingApproval, Credited, Held, Open, Paid, PartlyPaid};
    let (first_status, last_status) = match invoice_filter.status {
        None => (Open, Credited),
        Some(StatusFilter::Unpaid) => (Open, AwaitingApproval),
        Some(StatusFilter::Open) => (Open, Open),
        Some(StatusFilter::PartlyPaid) => (PartlyPaid, PartlyPaid),
        Some(StatusFilter::Held) => (Held, Held),
        Some(StatusFilter::AwaitingApproval) => (AwaitingApproval, AwaitingApproval),
        Some(StatusFilter::Paid) => (Paid, Paid),
        Some(StatusFilter::Credited) => (Credited, Credited),
    };
    let statuses = first_status as i64..=last_status as i64;
    let find_bound = |trustline: &Trustline, backlog: &Backlog| match invoice_filter.status {
        Some(StatusFilter::Unpaid) if backlog.has_other_documents => Some(Cursor::MAX),
        None | Some(StatusFilter::Unpaid) => backlog.last_invoice_at.map(|time| Cursor(time.0, i64::MAX)),
        Some(StatusFilter::Held | StatusFilter::AwaitingApproval) => {
            let state = &trustline.record.state;
            let sum_held = |side: Side| state.get_held_amount(side) + state.get_account(side).increase_amount;
            Side::ALL.into_iter().any(|side| sum_held(side) > Amount::ZERO).then_some(Cursor::MAX)
        }
        Some(_) => Some(Cursor::MAX),
    };
    let find_unknown_link = |key: &Cursor| {
        let link = EntryId(key.1).get_link();
        snapshot.backlogs.get(&link).is_some_and(|backlog| backlog.finalizations.is_none()).then_some(link)
    };
    let (mut coverages, mut rows, mut moved_links) = (BTreeMap::new(), Vec::new(), Vec::new());
    let mut scan_cursor = cursor;
    for _ in 0..MAX_SCAN_COUNT {
        let keys = filter.start_scan(snapshot, statuses.clone(), scan_cursor, limit)?.find_documents()?;
        snapshot.require_page(keys.iter().map(|key| (*key, find_unknown_link(key))), limit, find_bound)?;
        scan_cursor = keys.get(limit).copied();
        for key in keys {
            let id = EntryId(key.1);
            let mut item = Item::read(&snapshot.connection, id)?;
            let coverage = match coverages.entry(id.get_link()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(snapshot.get_trustline(id).read_coverage(snapshot)?),
            };
            coverage
                .changed_items
                .get(&id.get_sequence())
                .into_iter()
                .for_each(|changed| item.copy_open_amounts(changed));
            if !statuses.contains(&item.get_status_column()) {
                moved_links.push(id.get_link());
                continue;
            }
            let invoice = ListedInvoice {
                provisional: coverage.amounts.get(&id.get_sequence()).copied().unwrap_or_default(),
                causes: item.causes.iter().map(|&part| part.into()).collect(),
                issue_date: item.issue_date.map(to_civil_date),
                due_date: item.due_date.map(to_civil_date),
                remainder: item.remainder,
                held_amount: item.remainder - item.get_free_amount(),
                status: item.get_status(),
                document: ListedDocument::new(snapshot, id, item.booked_at, item.direction, item.number, item.amount),
            };
            rows.push((key, invoice));
        }
        if rows.len() > limit || scan_cursor.is_none() {
            return Ok(build_page(rows, limit));
        }
    }
    // A row that contradicts the index without a backlog is damage.
    snapshot.require_links(moved_links).and(Err(ReportError::Diverged))
}

/// Returns up to `limit` credit notes, payments and set-offs on account that follow `cursor`.
pub fn list_credits(
    snapshot: &Snapshot,
    filter: &Filter,
    credit_filter: &CreditFilter,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<ListedCredit>, ReportError> {
    let kinds = match credit_filter.kind {
        None => [ItemKind::CreditNote, ItemKind::StatedCredit],
        Some(CreditKind::CreditNote) => [ItemKind::CreditNote; 2],
        Some(CreditKind::Payment) => [ItemKind::Payment; 2],
        Some(CreditKind::SetOff) => [ItemKind::Lift; 2],
        Some(CreditKind::StatedCredit) => [ItemKind::StatedCredit; 2],
    };
    let [first_status, last_status] = kinds.map(ItemKind::get_credit_status);
    let scan = filter.start_scan(snapshot, first_status..=last_status, cursor, limit)?;
    let find_bound = |trustline: &Trustline, backlog: &Backlog| {
        // The rest of a set-off is listed with the time 0.
        backlog.find_document_bound(trustline).or(has_credit(&trustline.record.state).then_some(Cursor(0, i64::MAX)))
    };
    load_page(snapshot, (scan.find_documents()?, limit), find_bound, |id| {
        let item = Item::read(&snapshot.connection, id)?;
        Ok(ListedCredit {
            kind: match item.kind {
                ItemKind::Payment => CreditKind::Payment,
                ItemKind::Lift => CreditKind::SetOff,
                ItemKind::StatedCredit => CreditKind::StatedCredit,
                ItemKind::CreditNote | ItemKind::Invoice => CreditKind::CreditNote,
            },
            date: item.issue_date.map(to_civil_date),
            unapplied: item.remainder,
            document: ListedDocument::new(snapshot, id, item.booked_at, item.direction, item.number, item.amount),
        })
    })
}

/// Returns up to `limit` open holds that follow `cursor`.
pub fn list_holds(
    snapshot: &Snapshot,
    filter: &Filter,
    hold_filter: &HoldFilter,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<ListedHold>, ReportError> {
    let is_payment = hold_filter.reason.map(|reason| i64::from(reason == HoldReason::Payment));
    let scan = filter.start_scan(snapshot, is_payment.unwrap_or(0)..=is_payment.unwrap_or(1), cursor, limit)?;
    let find_bound = |trustline: &Trustline, backlog: &Backlog| backlog.find_document_bound(trustline);
    load_page(snapshot, (scan.find_holds()?, limit), find_bound, |id| {
        let sql = "SELECT number FROM held_items JOIN items ON id = item_id WHERE hold_id = ? ORDER BY item_id";
        let invoices = query_rows(&snapshot.connection, sql, [id.0], |row| row.get(0))?;
        let sql =
            "SELECT booked_at, direction, number, amount, is_payment, is_own, original_amount FROM holds WHERE id = ?";
        Ok(query_row(&snapshot.connection, sql, [id.0], |row| {
            let (booked_at, amount) = (Time(row.get(0)?), Amount(row.get(3)?));
            let document = ListedDocument::new(snapshot, id, booked_at, row.get(1)?, row.get(2)?, amount);
            let reason = if row.get(4)? { HoldReason::Payment } else { HoldReason::Dispute };
            Ok(ListedHold { document, reason, is_own: row.get(5)?, invoices, original_amount: Amount(row.get(6)?) })
        })?)
    })
}

/// See [`Snapshot::require_page`] for `find_bound`.
fn load_page<T>(
    snapshot: &Snapshot,
    (keys, limit): (Vec<Cursor>, usize),
    find_bound: impl Fn(&Trustline, &Backlog) -> Option<Cursor>,
    mut read_item: impl FnMut(EntryId) -> Result<T, ReportError>,
) -> Result<Page<T>, ReportError> {
    snapshot.require_page(keys.iter().map(|key| (*key, Some(EntryId(key.1).get_link()))), limit, find_bound)?;
    let rows = keys.into_iter().map(|key| Ok((key, read_item(EntryId(key.1))?)));
    Ok(build_page(rows.collect::<Result<_, ReportError>>()?, limit))
}
