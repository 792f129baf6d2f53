//! The lists of invoices and of open holds, newest first.

use jiff::{Timestamp, civil};
use rusqlite::Row;
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::trustline::HoldReason;
use sinbrook_protocol::{Amount, Time, TrustlineId};
use utoipa::{IntoParams, ToSchema};

use super::ReportError;
use super::cursor::{Cursor, build_page};
use super::database::{Direction, EntryId, InvoiceStatus, Item, query_rows};
use super::projection::Snapshot;
use crate::api::Page;
use crate::calendar::{to_civil_date, to_timestamp};

/// The longest `search`, which is that of a number or a name.
const MAX_SEARCH_BYTES: usize = 200;

/// The filters that both lists have.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Filter {
    /// Only this trustline.
    #[param(value_type = Option<String>)]
    pub trustline_id: Option<TrustlineId>,
    /// Only the peers' debts, or only this firm's.
    #[param(inline)]
    pub direction: Option<Direction>,
    /// A part of the number or of the peer's name, in either letter case.
    pub search: Option<String>,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct InvoiceFilter {
    /// Only invoices with this status. `unpaid` is every status but `paid`.
    #[param(inline)]
    pub status: Option<StatusFilter>,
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
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HoldFilter {
    /// Only `dispute` holds, or only `payment` announcements.
    #[param(value_type = Option<String>)]
    pub reason: Option<HoldReason>,
}

/// The fields that identify a listed document.
#[derive(Serialize, ToSchema)]
pub(super) struct ListedDocument {
    #[schema(value_type = String)]
    trustline_id: TrustlineId,
    peer_name: String,
    direction: Direction,
    sequence: u64,
    number: String,
    #[schema(value_type = String, format = DateTime)]
    booked_at: Timestamp,
    #[schema(value_type = String)]
    amount: Amount,
}

/// A saved invoice.
#[derive(Serialize, ToSchema)]
pub(super) struct ListedInvoice {
    #[serde(flatten)]
    document: ListedDocument,
    #[schema(value_type = Option<String>, format = Date)]
    issue_date: Option<civil::Date>,
    #[schema(value_type = Option<String>, format = Date)]
    due_date: Option<civil::Date>,
    /// What no set-off, payment or credit note has paid.
    #[schema(value_type = String)]
    remainder: Amount,
    /// The part of the remainder that is held or awaits approval.
    #[schema(value_type = String)]
    held_amount: Amount,
    status: InvoiceStatus,
}

/// A dispute or an announced payment that is neither released nor confirmed.
#[derive(Serialize, ToSchema)]
pub(super) struct ListedHold {
    #[serde(flatten)]
    document: ListedDocument,
    /// `dispute` or `payment`.
    #[schema(value_type = String)]
    reason: HoldReason,
    /// The numbers of the invoices that it names, or else of those that it covers.
    invoices: Vec<String>,
}

impl ListedDocument {
    fn new(
        snapshot: &Snapshot,
        id: EntryId,
        booked_at: Time,
        direction: Direction,
        number: String,
        amount: Amount,
    ) -> Self {
        let trustline = snapshot.get_trustline(id);
        Self {
            trustline_id: trustline.id,
            peer_name: trustline.get_peer_name().into(),
            direction,
            sequence: id.get_sequence(),
            number,
            booked_at: to_timestamp(booked_at),
            amount,
        }
    }
}

pub(super) fn list_invoices(
    snapshot: &Snapshot,
    filter: &Filter,
    invoice_filter: &InvoiceFilter,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<ListedInvoice>, ReportError> {
    let (operator, status) = match invoice_filter.status {
        None => ("<=", InvoiceStatus::Paid),
        Some(StatusFilter::Unpaid) => ("!=", InvoiceStatus::Paid),
        Some(StatusFilter::Open) => ("=", InvoiceStatus::Open),
        Some(StatusFilter::PartlyPaid) => ("=", InvoiceStatus::PartlyPaid),
        Some(StatusFilter::Held) => ("=", InvoiceStatus::Held),
        Some(StatusFilter::AwaitingApproval) => ("=", InvoiceStatus::AwaitingApproval),
        Some(StatusFilter::Paid) => ("=", InvoiceStatus::Paid),
    };
    let source = format!("items WHERE kind = 0 AND status {operator} {}", status as i64);
    query_page(snapshot, &source, filter, cursor, limit, |row| {
        let item = Item::from_row(row)?;
        Ok(ListedInvoice {
            issue_date: item.issue_date.map(to_civil_date),
            due_date: item.due_date.map(to_civil_date),
            remainder: item.remainder,
            held_amount: item.remainder - item.get_free_amount(),
            status: item.get_status(),
            document: ListedDocument::new(snapshot, item.id, item.booked_at, item.direction, item.number, item.amount),
        })
    })
}

pub(super) fn list_holds(
    snapshot: &Snapshot,
    filter: &Filter,
    hold_filter: &HoldFilter,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<ListedHold>, ReportError> {
    let source = match hold_filter.reason {
        None => "holds WHERE true",
        Some(HoldReason::Payment) => "holds WHERE is_payment",
        Some(HoldReason::Dispute) => "holds WHERE NOT is_payment",
    };
    query_page(snapshot, source, filter, cursor, limit, |row| {
        let (id, booked_at, amount) =
            (EntryId(row.get("id")?), Time(row.get("booked_at")?), Amount(row.get("amount")?));
        let sql = "SELECT number FROM held_items JOIN items ON id = item_id WHERE hold_id = ? ORDER BY item_id";
        Ok(ListedHold {
            document: ListedDocument::new(snapshot, id, booked_at, row.get("direction")?, row.get("number")?, amount),
            reason: if row.get("is_payment")? { HoldReason::Payment } else { HoldReason::Dispute },
            invoices: query_rows(&snapshot.connection, sql, [id.0], |row| row.get(0))?,
        })
    })
}

/// Reads a page from `source`, which is a table with a condition. Its first columns are `id` and `booked_at`.
fn query_page<T>(
    snapshot: &Snapshot,
    source: &str,
    filter: &Filter,
    cursor: Option<Cursor>,
    limit: usize,
    decode_row: impl Fn(&Row<'_>) -> rusqlite::Result<T>,
) -> Result<Page<T>, ReportError> {
    let Cursor(booked_at, id) = cursor.unwrap_or(Cursor::MAX);
    let (mut conditions, mut values) = (String::new(), Vec::<Value>::new());
    if let Some(direction) = filter.direction {
        conditions += " AND direction = ?";
        values.push((direction as i64).into());
    }
    if let Some(search) = filter.search.as_deref().map(str::trim).filter(|search| !search.is_empty()) {
        conditions += &build_search_condition(snapshot, search)?;
        values.push(format!("%{}%", search.replace('!', "!!").replace('%', "!%").replace('_', "!_")).into());
    }
    // Within one trustline the order of the ids is that of the booking times.
    let (order, bounds) = match snapshot.find_link(filter.trustline_id)? {
        Some(link) => {
            let (first_id, last_id) = EntryId::get_range(Some(link));
            ("id > ? AND id < ? ORDER BY id DESC", [first_id, last_id.min(id)])
        }
        None => ("(booked_at, id) < (?, ?) ORDER BY booked_at DESC, id DESC", [booked_at, id]),
    };
    let sql = format!("SELECT * FROM {source}{conditions} AND {order} LIMIT {}", limit + 1);
    values.extend(bounds.map(Value::from));
    let rows = query_rows(&snapshot.connection, &sql, rusqlite::params_from_iter(values), |row| {
        Ok((Cursor(row.get(1)?, row.get(0)?), decode_row(row)?))
    })?;
    Ok(build_page(rows, limit))
}

/// Returns a condition whose one parameter is the pattern for the number.
fn build_search_condition(snapshot: &Snapshot, search: &str) -> Result<String, ReportError> {
    if search.len() > MAX_SEARCH_BYTES {
        return Err(ReportError::Invalid(format!("search has more than {MAX_SEARCH_BYTES} bytes")));
    }
    let search = search.to_lowercase();
    let matches =
        snapshot.trustlines.iter().filter(|trustline| trustline.get_peer_name().to_lowercase().contains(&search));
    let links: Vec<_> = matches.map(|trustline| trustline.link.0.to_string()).collect();
    Ok(format!(" AND (id >> 40 IN ({}) OR number LIKE ? ESCAPE '!')", links.join(",")))
}
