//! Lifts that changed only one of this node's two edges.

use serde::Serialize;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{self, Operation, Outcome, Side};
use sinbrook_protocol::lift::{Split, SplitEdge};
use sinbrook_protocol::storage::{StoredEntry, TrustlineRecord};
use sinbrook_protocol::{Amount, Digest, LinkId, PublicKey, Signature, Signer, TrustlineId};
use sinbrook_reports::awaited::list_awaited_set_offs;
use sinbrook_reports::entries::{LogEntry, SettleOutcome};
use sinbrook_reports::{Direction, FirmHistory, Page};
use sinbrook_store::database::Reader;
use utoipa::ToSchema;

use crate::{PageQuery, Service, ServiceError, SortKey};

/// A lift that finished differently on this firm's two trustlines, because failures outlasted its deadlines.
#[derive(Serialize, ToSchema)]
pub struct SplitItem {
    lift_id: LiftId,
    amount: Amount,
    /// The change of this firm's net position. It is negative for a loss.
    net_change: Amount,
    detected_at: jiff::Timestamp,
    /// The firm on whose trustline the lift did not commit. The firm with the opposite change may be further
    /// along the loop, and has the same `lift_id` in its logs.
    counterparty: Option<String>,
    /// Set while the lift is still reserved on that firm's trustline, which `edges` then omits. If that firm's node
    /// returns, the lift is settled there too, and normally leaves this list.
    awaited_trustline_id: Option<TrustlineId>,
    edges: Vec<EdgeItem>,
}

/// One trustline's part in a split.
#[derive(Serialize, ToSchema)]
struct EdgeItem {
    trustline_id: TrustlineId,
    peer_name: String,
    peer_key: PublicKey,
    /// `receivable` if the lift was to cancel the peer's debt, else `payable`.
    direction: Direction,
    outcome: SettleOutcome,
    /// The `reserve` and the `settle` entry.
    entries: Vec<LogEntry>,
    /// The peer's signature of a chain hash that covers both entries. A JSON counterparty statement has the chain.
    peer_head: Option<PeerHead>,
}

#[derive(Serialize, ToSchema)]
struct PeerHead {
    entry_count: u64,
    hash: Digest,
    signature: Signature,
}

impl Service {
    /// Returns a page of the split lifts, oldest first.
    pub async fn list_splits(&self, page: PageQuery) -> Result<Page<SplitItem>, ServiceError> {
        let own_key = self.identity.get_public_key();
        let read_page = move |reader: &Reader| {
            let (now, awaited) = (read_wall_clock(), list_awaited_set_offs(reader)?);
            let overdue = awaited.into_iter().filter(|set_off| set_off.deadline <= now);
            let mut splits: Vec<_> = overdue.map(|set_off| (set_off.to_split(), Some(set_off.edge.link))).collect();
            splits.extend(reader.read_splits()?.into_iter().map(|split| (split, None)));
            let get_key = |(split, awaited_link): &(Split, Option<LinkId>)| {
                SortKey(split.detected_at.0, [&split.lift_id.0[..], &[awaited_link.is_none().into()]].concat())
            };
            let Page { items, next_cursor } = page.select_page(splits, get_key, |(split, awaited_link)| {
                describe_split(reader, own_key, &split, awaited_link)
            })?;
            Ok(Page { items: items.into_iter().collect::<Result<_, _>>()?, next_cursor })
        };
        self.read_ledger(read_page).await
    }
}

fn describe_split(
    reader: &Reader,
    own_key: PublicKey,
    split: &Split,
    awaited_link: Option<LinkId>,
) -> Result<SplitItem, ServiceError> {
    let (mut net_change, mut edges) = (Amount::ZERO, Vec::new());
    for (edge, direction, change) in
        [(split.upstream, Direction::Payable, split.amount), (split.downstream, Direction::Receivable, -split.amount)]
    {
        let Some(edge) = edge else { continue };
        if edge.outcome != Outcome::Aborted {
            net_change += change;
        }
        edges.extend(describe_edge(reader, own_key, edge, direction)?);
    }
    let awaited = awaited_link.map(|link| reader.read_trustline(link)).transpose()?.flatten();
    let aborted = edges.iter().find(|edge| edge.outcome == SettleOutcome::Aborted);
    let counterparty =
        (aborted.map(|edge| edge.peer_name.clone())).or(awaited.as_ref().map(|record| get_peer_name(record, own_key)));
    let awaited_trustline_id = awaited.map(|record| TrustlineId::from_keys(own_key, record.peer_key));
    let detected_at = to_timestamp(split.detected_at);
    Ok(SplitItem {
        lift_id: split.lift_id,
        amount: split.amount,
        net_change,
        detected_at,
        counterparty,
        awaited_trustline_id,
        edges,
    })
}

fn get_peer_name(record: &TrustlineRecord, own_key: PublicKey) -> String {
    record.state.parties[Side::from_keys(record.peer_key, own_key)].profile.name.clone()
}

fn describe_edge(
    reader: &Reader,
    own_key: PublicKey,
    edge: SplitEdge,
    cancel_direction: Direction,
) -> Result<Option<EdgeItem>, ServiceError> {
    let Some(record) = reader.read_trustline(edge.link)? else { return Ok(None) };
    let history = FirmHistory::read(reader, edge.link, [own_key, record.peer_key], record.state.head.entry_count)?;
    let mut entries = reader.read_confirmed_entries(edge.link, edge.reserve_sequence, 1)?;
    entries.extend(reader.read_confirmed_entries(edge.link, edge.settle_sequence, 1)?);
    let is_restore = |stored: &StoredEntry| matches!(stored.entry.operation, Operation::Reserve(reserve) if reserve.direction == ledger::Direction::Restore);
    let direction = match (cancel_direction, entries.iter().any(is_restore)) {
        (Direction::Payable, false) | (Direction::Receivable, true) => Direction::Payable,
        _ => Direction::Receivable,
    };
    let signed_head = record.peer_head.filter(|signed| signed.head.entry_count >= edge.settle_sequence);
    Ok(Some(EdgeItem {
        trustline_id: TrustlineId::from_keys(own_key, record.peer_key),
        peer_name: get_peer_name(&record, own_key),
        peer_key: record.peer_key,
        direction,
        outcome: edge.outcome.into(),
        entries: entries.into_iter().map(|stored| LogEntry::new(stored, &history)).collect(),
        peer_head: signed_head.map(|signed| PeerHead {
            entry_count: signed.head.entry_count,
            hash: signed.head.hash,
            signature: signed.signature,
        }),
    }))
}
