//! What happened to one invoice, credit note or payment.

use jiff::Timestamp;
use serde::Serialize;
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::ledger::HoldReason;
use sinbrook_protocol::{Amount, Time, TrustlineId};
use sinbrook_sqlite::sql::{find_row, query_rows};
use utoipa::ToSchema;

use super::cursor::build_page;
use super::database::{EntryId, HistoryEventKind, Item, ItemKind};
use super::notices::NoticeRow;
use super::{Cursor, Page, ReportError, Snapshot};

/// One step in the life of a document.
#[derive(Serialize, ToSchema)]
pub struct HistoryEvent {
    /// The entry that caused it. For the set-offs of a day it is the last one.
    sequence: u64,
    booked_at: Timestamp,
    kind: HistoryEventKind,
    /// The number of the document itself in the first event, and then that of the other document or of the notice.
    number: String,
    /// What was booked, applied, held, released or approved. An adjustment is signed.
    amount: Amount,
    /// What is open of the document afterwards. Null if the event does not change that.
    remainder: Option<Amount>,
    /// For a hold or a release, `payment` if that is of an announcement, and else `dispute`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    reason: Option<HoldReason>,
    /// By how much it changes the remainder.
    #[serde(skip)]
    change: Option<Amount>,
}

impl HistoryEvent {
    fn new(entry: EntryId, booked_at: Time, kind: HistoryEventKind, number: String, amount: Amount) -> Self {
        let (sequence, booked_at) = (entry.get_sequence(), to_timestamp(booked_at));
        Self { sequence, booked_at, kind, number, amount, remainder: None, reason: None, change: None }
    }
}

/// Returns up to `limit` events that follow `cursor`, oldest first, of the document in entry `sequence`.
pub fn list_history(
    snapshot: &Snapshot,
    trustline_id: TrustlineId,
    sequence: u64,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<HistoryEvent>, ReportError> {
    let (connection, id) = (&snapshot.connection, EntryId::new(snapshot.find_trustline(trustline_id)?.link, sequence));
    let item = find_row(connection, "SELECT * FROM items WHERE id = ?", [id.0], Item::from_row)?;
    let item = item.ok_or(ReportError::UnknownDocument(sequence))?;
    let booking = HistoryEvent::new(id, item.booked_at, item.kind.into(), item.number.clone(), item.amount);
    let mut events = vec![HistoryEvent { change: Some(item.amount), ..booking }];
    let sql = "SELECT entry_id, booked_at, kind, number, amount, is_payment FROM invoice_events WHERE item_id = ?";
    events.extend(query_rows(connection, sql, [id.0], |row| {
        let (kind, amount) = (row.get(2)?, Amount(row.get(4)?));
        let to_reason = |is_payment| if is_payment { HoldReason::Payment } else { HoldReason::Dispute };
        Ok(HistoryEvent {
            reason: row.get::<_, Option<bool>>(5)?.map(to_reason),
            change: (kind == HistoryEventKind::Adjustment).then_some(amount),
            ..HistoryEvent::new(EntryId(row.get(0)?), Time(row.get(1)?), kind, row.get(3)?, amount)
        })
    })?);
    let applied_amount = events.iter().filter_map(|event| event.change).sum::<Amount>() - item.remainder;
    events.extend(read_allocations(snapshot, &item, applied_amount)?);
    events.sort_by_key(|event| event.sequence);
    let events = merge_set_offs(events);
    let rows = (0..).map(|index| Cursor(index, 0)).zip(events).filter(|(key, _)| Some(*key) > cursor);
    Ok(build_page(rows.collect(), limit))
}

/// Returns `events` with their remainders, and with the consecutive set-offs of one day as one event.
fn merge_set_offs(events: Vec<HistoryEvent>) -> Vec<HistoryEvent> {
    let (mut merged, mut remainder) = (Vec::<HistoryEvent>::new(), Amount::ZERO);
    for mut event in events {
        remainder += event.change.unwrap_or_default();
        event.remainder = event.change.map(|_| remainder);
        let is_continued = |last: &mut HistoryEvent| {
            event.kind == HistoryEventKind::SetOff && (last.kind, &last.number) == (event.kind, &event.number)
        };
        event.amount += merged.pop_if(is_continued).map_or(Amount::ZERO, |last| last.amount);
        merged.push(event);
    }
    merged
}

/// Returns the allocations of `item`, whose sum is `unread_amount`.
fn read_allocations(
    snapshot: &Snapshot,
    item: &Item,
    mut unread_amount: Amount,
) -> Result<Vec<HistoryEvent>, ReportError> {
    let (connection, link) = (&snapshot.connection, item.id.get_link());
    let sql =
        "SELECT entry_id, booked_at, iif(item_id = ?1, source_id, item_id), amount, source_id = ?1 FROM allocations
               WHERE entry_id BETWEEN ?1 AND ?2 AND (item_id = ?1) != (source_id = ?1) ORDER BY entry_id";
    let mut query = connection.prepare_cached(sql)?;
    let mut rows = query.query([item.id.0, EntryId::get_range(Some(link)).1])?;
    let mut events = Vec::new();
    while unread_amount > Amount::ZERO
        && let Some(row) = rows.next()?
    {
        let (booked_at, other_id, amount) = (Time(row.get(1)?), EntryId(row.get(2)?), Amount(row.get(3)?));
        let other = (other_id != EntryId::BILATERAL).then(|| Item::read(connection, other_id)).transpose()?;
        let (kind, number) = match other {
            Some(other) if other.kind != ItemKind::Lift => (other.kind.into(), other.number),
            lift => {
                // A credit that refunds the rest of a lift is on no notice, so the event names that of the lift.
                let is_refund: bool = row.get(4)?;
                let notice_time = lift.filter(|_| is_refund).map_or(booked_at, |lift| lift.booked_at);
                let notice = NoticeRow::read(connection, link, notice_time.get_date())?;
                (HistoryEventKind::SetOff, notice.format_number(snapshot))
            }
        };
        unread_amount -= amount;
        let event = HistoryEvent::new(EntryId(row.get(0)?), booked_at, kind, number, amount);
        events.push(HistoryEvent { change: Some(-amount), ..event });
    }
    Ok(events)
}
