//! What needs a bookkeeper's attention. It follows from the ledger and the connections, without the books.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, Outcome, Rejection, Side, UncoveredAnnouncement};
use sinbrook_protocol::lift::{Split, SplitEdge};
use sinbrook_protocol::storage::Refusal;
use sinbrook_protocol::{Amount, Time, TrustlineId};
use utoipa::{IntoParams, ToSchema};

use super::awaited::{AwaitedSetOff, list_awaited_set_offs};
use super::cursor::{Cursor, build_page};
use super::snapshot::Trustline;
use super::{Absence, LedgerReader, LinkStatus, Page, PeerReference, ReportError, Search};
use crate::calendar::to_timestamp;

/// An older reservation waits for a firm that is away, or is on a loop of hundreds of hops.
const OLD_RESERVATION_AGE: Duration = Duration::from_secs(30);

/// How long a duplicate node stays in the list after it was last seen.
const DUPLICATE_MAX_AGE: Duration = Duration::from_hours(24);

/// A log that is further ahead of this node's clock needs attention, and so does a peer's clock that differs by more.
const MAX_CLOCK_ERROR: Duration = Duration::from_hours(24);

const RESTORED_MESSAGE: &str = "This node was restored, so clearing is off and earlier queued documents wait. Import the \
    bank statements since the backup again. Repeat your later write-offs, blocks, withdrawals and settings, and check \
    which set-offs you have exported already. Then confirm by setting clearing to on or off.";

const DEFAULT_MAX_AGE_DAYS: u16 = 30;

/// The number of refusals that are read from the ledger at a time.
const REFUSAL_BATCH_SIZE: usize = 256;

/// The filters of the list.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AttentionFilter {
    /// Only items of this kind.
    #[param(inline)]
    pub kind: Option<AttentionKind>,
    /// Only this trustline.
    #[param(value_type = Option<String>)]
    pub trustline_id: Option<TrustlineId>,
    /// A part of the message, in either letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    pub search: Search,
    /// How long split lifts, and refused and withdrawn documents stay in the list. The default is 30.
    pub max_age_days: Option<u16>,
}

/// The kinds, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AttentionKind {
    /// Two nodes use the key of this firm or of the peer.
    DuplicateNode,
    /// The peer's key is blocked, so the trustline waits for a new one.
    BlockedKey,
    /// Neither of the two firms' logs continues the other, so nothing is saved.
    LogConflict,
    /// Both firms have lost entries.
    LostEntries,
    /// The node was restored, and its owner has not confirmed that. The item concerns all trustlines.
    Restored,
    /// A set-off changed only one of this firm's two debts.
    SplitLift,
    /// A set-off is close to its deadline, at which this node must be running.
    DeadlineNear,
    /// A queued document was not saved.
    RefusedDocument,
    /// A document that was withdrawn by force is saved.
    WithdrawnDocumentSaved,
    /// The upgrade from release 0.1.0 ends an announcement whose invoices are paid or set off.
    UncoveredAnnouncement,
    /// A bank transfer needs a decision.
    OpenTransfer,
    /// A debt exceeds its limit.
    OverLimit,
    /// A set-off has not finished.
    OldReservation,
    /// A part of a debt is out of clearing.
    Held,
    /// A firm that was written off is connected.
    WrittenOffPeerOnline,
    /// The peer's node has another version of loop detection, so no new set-off uses the trustline.
    OtherVersion,
    /// The clock of one of the two nodes is or was wrong, which misdates entries or delays set-offs.
    WrongClock,
    /// The peer is not connected.
    PeerOffline,
    /// The log has not been compared with the peer's since this node started.
    NotCaughtUp,
    /// One relay is the only path of one or more trustlines.
    SingleRelay,
}

/// One problem of one trustline.
#[derive(Serialize, ToSchema)]
pub struct AttentionItem {
    /// What kind of problem it is.
    pub kind: AttentionKind,
    /// The trustline with the firm that it concerns. Null for an item about this node, if that has no trustline.
    #[schema(value_type = Option<String>, required)]
    trustline_id: Option<TrustlineId>,
    /// That firm's current name, or empty.
    peer_name: String,
    /// Its code in this firm's accounting system.
    account_code: Option<String>,
    /// The number of the refused or withdrawn document.
    number: Option<String>,
    #[schema(value_type = Option<String>)]
    amount: Option<Amount>,
    #[schema(value_type = Option<String>, format = DateTime)]
    since: Option<Timestamp>,
    /// What is wrong, in full sentences.
    message: String,
}

/// What concerns the whole node.
#[derive(Clone, Copy, Default)]
pub struct NodeStatus<'a> {
    /// Its wall clock.
    pub now: Time,
    /// It was restored, and its owner has not confirmed that.
    pub is_restored: bool,
    /// When a second process with its key last dialed it.
    pub duplicate_detected_at: Option<Time>,
    /// Its forced withdrawals, oldest first.
    pub withdrawals: &'a [ForcedWithdrawal],
}

/// A document that left the outbox although the peer may have had it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedWithdrawal {
    /// Its trustline.
    pub trustline_id: TrustlineId,
    /// Its kind.
    pub kind: DocumentKind,
    /// Its number.
    pub number: String,
    /// Tells it from a correction with the same number. It is `None` for a hold, whose amount may be a default.
    pub amount: Option<Amount>,
}

/// Collects the items that pass the filter and follow the cursor, each with its sort key.
struct Collector<'a> {
    filter: &'a AttentionFilter,
    cursor: Option<Cursor>,
    rows: Vec<(Cursor, AttentionItem)>,
}

/// `statuses` is indexed by link, like `trustlines`.
pub fn list_attention(
    ledger: &dyn LedgerReader,
    trustlines: &[Trustline],
    statuses: &[LinkStatus],
    NodeStatus { now, is_restored, duplicate_detected_at, withdrawals }: NodeStatus<'_>,
    filter: &AttentionFilter,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<AttentionItem>, ReportError> {
    let mut collector = Collector { filter, cursor, rows: Vec::new() };
    let oldest_time = now - Duration::from_hours(24) * filter.max_age_days.unwrap_or(DEFAULT_MAX_AGE_DAYS).into();
    collector.add_refusals(ledger, trustlines, oldest_time, limit)?;
    for (split, index) in ledger.read_splits()?.iter().zip(0..).filter(|(split, _)| split.detected_at >= oldest_time) {
        collector.add_split(trustlines, split, index);
    }
    for (set_off, index) in
        list_awaited_set_offs(ledger)?.iter().zip(1..).filter(|(set_off, _)| set_off.deadline <= now)
    {
        let link_index = set_off.edge.link.get_index();
        if let Some((trustline, LinkStatus { is_written_off: false, .. })) =
            trustlines.get(link_index).zip(statuses.get(link_index))
        {
            collector.add_item(index, describe_overdue_set_off(trustline, set_off));
        }
    }
    for (withdrawal, index) in withdrawals.iter().zip(0..) {
        if let Some(trustline) = trustlines.iter().find(|trustline| trustline.id == withdrawal.trustline_id) {
            collector.add_withdrawal(ledger, trustline, withdrawal, -index, oldest_time)?;
        }
    }
    if is_restored {
        collector.add_item(0, AttentionItem::for_node(AttentionKind::Restored, trustlines, RESTORED_MESSAGE));
    }
    if let Some(time) = duplicate_detected_at.filter(|&time| now - time < DUPLICATE_MAX_AGE) {
        let message =
            "A second node with your key has dialed this one, and was told to stop. Run only one copy of this node.";
        collector
            .add_item(-1, AttentionItem::for_node(AttentionKind::DuplicateNode, trustlines, message).with_since(time));
    }
    for (trustline, status) in trustlines.iter().zip(statuses) {
        let row_count = collector.rows.len();
        collector.add_recovery_problems(trustline, status, now);
        collector.add_connection(trustline, status, now);
        collector.add_wrong_clock(trustline, status, now);
        collector.add_upgrade_problems(ledger, trustline, status, oldest_time)?;
        Side::ALL.into_iter().for_each(|debtor| collector.add_debt(trustline, debtor));
        collector.add_reservations(trustlines, trustline, status, now);
        // A write-off ends the warnings about that firm's absence and debt, but not those about money or lost records.
        use AttentionKind::*;
        let is_hidden = |kind| {
            let is_kept = matches!(kind, DuplicateNode | LogConflict | LostEntries | DeadlineNear | OpenTransfer);
            status.is_written_off && !is_kept && kind != WrittenOffPeerOnline
        };
        collector.rows.extract_if(row_count.., |(_, item)| is_hidden(item.kind)).for_each(drop);
    }
    collector.add_single_relays(trustlines, statuses);
    collector.rows.sort_by_key(|(key, _)| *key);
    Ok(build_page(collector.rows, limit))
}

impl Collector<'_> {
    /// `order` sorts the items of one kind.
    fn add_item(&mut self, order: i64, item: AttentionItem) {
        let key = Cursor(item.kind as i64, order);
        if Some(key) > self.cursor
            && self.filter.kind.is_none_or(|kind| kind == item.kind)
            && self.filter.trustline_id.is_none_or(|id| Some(id) == item.trustline_id)
            && self.filter.search.is_match([&item.message])
        {
            self.rows.push((key, item));
        }
    }

    /// Adds the refusals, newest first, whose document has not been saved since, until the page is full.
    fn add_refusals(
        &mut self,
        ledger: &dyn LedgerReader,
        trustlines: &[Trustline],
        oldest_time: Time,
        limit: usize,
    ) -> Result<(), ReportError> {
        let kind = AttentionKind::RefusedDocument;
        let mut before_id = match self.cursor {
            _ if self.filter.kind.is_some_and(|other| other != kind) => return Ok(()),
            Some(Cursor(rank, _)) if rank > kind as i64 => return Ok(()),
            Some(Cursor(rank, order)) if rank == kind as i64 => Some(order.saturating_neg()),
            _ => None,
        };
        while self.rows.len() <= limit {
            let refusals = ledger.read_refusals(before_id, REFUSAL_BATCH_SIZE)?;
            for (id, refusal) in refusals.iter().filter(|(_, refusal)| refusal.refused_at >= oldest_time) {
                let Some(trustline) = trustlines.get(refusal.link.get_index()) else { continue };
                // After a conflict the log has other content under the same key, from the start.
                let is_saved = trustline.has_document(ledger, &refusal.document.get_key(trustline.side))?;
                if !is_saved || refusal.rejection == Rejection::Conflict {
                    self.add_item(-id, describe_refusal(trustline, refusal));
                }
            }
            match refusals.last() {
                Some((id, refusal)) if refusal.refused_at >= oldest_time => before_id = Some(*id),
                _ => break,
            }
        }
        Ok(())
    }

    fn add_withdrawal(
        &mut self,
        ledger: &dyn LedgerReader,
        trustline: &Trustline,
        &ForcedWithdrawal { kind, ref number, amount, .. }: &ForcedWithdrawal,
        order: i64,
        oldest_time: Time,
    ) -> Result<(), ReportError> {
        let key = DocumentKey { issuer: trustline.side, kind, number: number.clone() };
        let Some(record) = trustline.find_document(ledger, &key)? else { return Ok(()) };
        let saved_amount = record.document.get_amount();
        if record.booked_at >= oldest_time && (amount.is_none() || amount == saved_amount) {
            let message = format!(
                "The {} {number} for {}, which you withdrew, is saved. Unless you have issued it again, that firm had \
                 received it already, and only a further document reverses it.",
                get_kind_name(kind),
                trustline.get_peer_label()
            );
            let item = AttentionItem::new(AttentionKind::WithdrawnDocumentSaved, trustline, saved_amount, message);
            self.add_item(order, AttentionItem { number: Some(key.number), ..item.with_since(record.booked_at) });
        }
        Ok(())
    }

    fn add_split(&mut self, trustlines: &[Trustline], split: &Split, index: i64) {
        let find_edge = |edge: Option<SplitEdge>| Some((edge?, trustlines.get(edge?.link.get_index())?));
        let edges = [("receivable from", find_edge(split.downstream)), ("payable to", find_edge(split.upstream))];
        let Some((_, trustline)) = edges.iter().find_map(|(_, edge)| *edge) else { return };
        let mut message = format!("Set-off {} of {} changed only one of your debts.", split.lift_id, split.amount);
        for (debt, (edge, trustline)) in edges.into_iter().filter_map(|(debt, edge)| Some((debt, edge?))) {
            let outcome = if edge.outcome == Outcome::Aborted { "was not cancelled" } else { "was cancelled" };
            let (name, SplitEdge { reserve_sequence, settle_sequence, .. }) = (trustline.get_peer_label(), edge);
            message += &format!(" The {debt} {name} {outcome} (entries {reserve_sequence} and {settle_sequence}).");
        }
        let item = AttentionItem::new(AttentionKind::SplitLift, trustline, Some(split.amount), message);
        self.add_item(-index, item.with_since(split.detected_at));
    }

    fn add_recovery_problems(&mut self, trustline: &Trustline, status: &LinkStatus, now: Time) {
        let name = trustline.get_peer_label();
        let mut add_problem =
            |kind, message| self.add_item(trustline.link.0.into(), AttentionItem::new(kind, trustline, None, message));
        if let Some(duplicate) = status.duplicate.filter(|duplicate| now - duplicate.detected_at < DUPLICATE_MAX_AGE) {
            let message = match duplicate.is_own_key {
                true => format!("{name} reports a second node with your key. Run only one copy of this node."),
                false => format!("Two nodes use the key of {name}. The second one was refused."),
            };
            add_problem(AttentionKind::DuplicateNode, message);
        }
        let (count, lost_amount, mut sentences) = (status.open_transfer_count, status.lost_credit_amount, Vec::new());
        if count > 0 {
            sentences.push(format!("Bank transfers of {name} that need a decision: {count}."));
        }
        if lost_amount > Amount::ZERO {
            sentences.push(format!(
                "{lost_amount} of the debt of {name} stays held for bank credits that this node no longer has. Import \
                 their statements again, or else release those holds, whose numbers start with \"unmatched transfer\"."
            ));
        }
        if !sentences.is_empty() {
            add_problem(AttentionKind::OpenTransfer, sentences.join(" "));
        }
        if status.has_log_conflict {
            let message = format!(
                "Your log and that of {name} differ, so no document is saved. Compare your statements and agree on one \
                 log. The other firm then stops its node, moves its files ledger.sqlite* elsewhere, and starts it again."
            );
            add_problem(AttentionKind::LogConflict, message);
        }
        if status.lost_entry_count > 0 {
            let message = format!(
                "Both you and {name} have lost entries of your log: {} or more. Issue the missing documents again.",
                status.lost_entry_count
            );
            add_problem(AttentionKind::LostEntries, message);
        }
    }

    fn add_upgrade_problems(
        &mut self,
        ledger: &dyn LedgerReader,
        trustline: &Trustline,
        status: &LinkStatus,
        oldest_time: Time,
    ) -> Result<(), ReportError> {
        let first_order = i64::from(trustline.link.0) << 32;
        if status.has_other_version {
            let message = format!(
                "The node of {} has another version of loop detection, so no new set-off around a loop uses this \
                 trustline. Invoices continue. The older of the two nodes must be upgraded.",
                trustline.get_peer_label()
            );
            self.add_item(first_order, AttentionItem::new(AttentionKind::OtherVersion, trustline, None, message));
        }
        let announcements = trustline.record.uncovered_announcements.iter().zip(first_order..);
        for (UncoveredAnnouncement { key, amount, found_at }, order) in announcements {
            let (number, name) = (key.number.clone(), trustline.get_peer_label());
            let payment_key =
                DocumentKey { issuer: key.issuer.get_opposite(), kind: DocumentKind::Payment, ..key.clone() };
            if *found_at >= oldest_time && trustline.find_document(ledger, &payment_key)?.is_none() {
                let message = format!(
                    "{amount} of the payment {number} {} {name} was announced for invoices that are paid or set off, so \
                     the upgrade ends that part of the announcement. If the money was sent, the payee must record it \
                     as an unannounced payment.",
                    if key.issuer == trustline.side { "to" } else { "from" }
                );
                let item = AttentionItem::new(AttentionKind::UncoveredAnnouncement, trustline, Some(*amount), message);
                self.add_item(order, AttentionItem { number: Some(number), ..item.with_since(*found_at) });
            }
        }
        Ok(())
    }

    fn add_wrong_clock(&mut self, trustline: &Trustline, status: &LinkStatus, now: Time) {
        let booked_at = trustline.record.state.booked_at;
        let problem = match &status.violation {
            // Only a backdated reservation is a violation that leaves the trustline synced.
            Some(violation) if status.is_synced => format!("is out of clearing, because {violation}"),
            _ if status.clock_difference > MAX_CLOCK_ERROR => format!(
                "joins two nodes whose clocks differ by {} hours. Its new entries get the date of the slower one",
                status.clock_difference.as_secs() / 3600
            ),
            _ if status.is_set_off_paused => {
                "has invoices that were booked by a slow clock. Its set-offs wait until their delay has really passed"
                    .into()
            }
            _ if booked_at - now > MAX_CLOCK_ERROR => format!(
                "has the future booking date {}. Until then, its daily approval limit is not renewed, and no invoice matures",
                to_timestamp(booked_at).strftime("%F")
            ),
            _ => return,
        };
        let message =
            format!("The trustline with {} {problem}. Check the clocks of both nodes.", trustline.get_peer_label());
        self.add_item(trustline.link.0.into(), AttentionItem::new(AttentionKind::WrongClock, trustline, None, message));
    }

    fn add_connection(&mut self, trustline: &Trustline, status: &LinkStatus, now: Time) {
        let (kind, problem) = match status {
            LinkStatus { is_written_off: true, absence: Some(_), .. } => return,
            LinkStatus { is_written_off: true, .. } => {
                (AttentionKind::WrittenOffPeerOnline, "is written off, but its peer is connected")
            }
            LinkStatus { is_blocked: true, block_note, .. } => {
                return self.add_item(trustline.link.0.into(), describe_block(trustline, block_note.as_deref()));
            }
            LinkStatus { is_offline: true, .. } => (AttentionKind::PeerOffline, "is offline"),
            LinkStatus { is_stale: true, .. } => (AttentionKind::NotCaughtUp, "is catching up"),
            _ => return,
        };
        let mut message = format!("The trustline with {} {problem}.", trustline.get_peer_label());
        if let Some(Absence { since, cause }) = &status.absence {
            let duration = format_duration(to_timestamp(now).duration_since(*since));
            message += &format!(" It has had no connection for {duration}: {cause}.");
        }
        if status.pending_count > 0 {
            message += &format!(" Queued documents: {}.", status.pending_count);
        }
        if status.is_stale {
            message += " Its figures have not been compared with the peer's since this node started.";
            message += match status.has_known_entries {
                true => " Periods that have ended can be exported.",
                false => " Exports wait for it, because this node's ledger may be an old one.",
            };
        }
        if let Some(violation) = &status.violation {
            message += &format!(" The last connection ended with a protocol violation: {violation}.");
        }
        let since = status.absence.as_ref().map(|absence| absence.since);
        self.add_item(
            trustline.link.0.into(),
            AttentionItem { since, ..AttentionItem::new(kind, trustline, None, message) },
        );
    }

    /// Adds one item for each relay, at the first trustline that depends on it.
    fn add_single_relays(&mut self, trustlines: &[Trustline], statuses: &[LinkStatus]) {
        let mut dependents = BTreeMap::new();
        for (trustline, status) in trustlines.iter().zip(statuses) {
            if let Some(relay) = &status.only_relay {
                dependents.entry(relay).or_insert((trustline, 0)).1 += 1;
            }
        }
        for (relay, (trustline, count)) in dependents {
            let message = format!(
                "The relay {relay} is the only path of {count} of your trustlines, such as that with {}. If it fails, \
                 they stop, and after a week a set-off can change only one of your debts. Add a second relay: ask \
                 another trading partner with an open port to set relay = true.",
                trustline.get_peer_label()
            );
            self.add_item(
                trustline.link.0.into(),
                AttentionItem::new(AttentionKind::SingleRelay, trustline, None, message),
            );
        }
    }

    fn add_debt(&mut self, trustline: &Trustline, debtor: Side) {
        let state = &trustline.record.state;
        let order = i64::from(trustline.link.0) * 2 + debtor as i64;
        let describe_debt = || match debtor == trustline.side {
            true => format!("your debt to {}", trustline.get_peer_label()),
            false => format!("the debt of {} to you", trustline.get_peer_label()),
        };
        let build_item = |kind, amount, message| AttentionItem::new(kind, trustline, Some(amount), message);
        let (debt, limit, held_amount) =
            (state.get_debt(debtor), state.get_limit(debtor), state.get_held_amount(debtor));
        if debt > limit {
            let message = format!("At {debt}, {} exceeds its limit of {limit}. New debt is refused.", describe_debt());
            self.add_item(order, build_item(AttentionKind::OverLimit, debt - limit, message));
        }
        if held_amount > Amount::ZERO {
            let message = format!(
                "{held_amount} of {} is out of clearing: it is disputed, awaits approval, or awaits the confirmation \
                 of a payment.",
                describe_debt()
            );
            self.add_item(order, build_item(AttentionKind::Held, held_amount, message));
        }
    }

    /// Adds one item for the reservations of `trustline` whose deadline is near, and one for its other old ones.
    fn add_reservations(&mut self, trustlines: &[Trustline], trustline: &Trustline, status: &LinkStatus, now: Time) {
        for (kind, is_deadline_near) in [(AttentionKind::DeadlineNear, true), (AttentionKind::OldReservation, false)] {
            let reservations = status.reservations.iter().filter(|reservation| {
                reservation.is_deadline_near == is_deadline_near && reservation.age > OLD_RESERVATION_AGE
            });
            let Some(oldest) = reservations.clone().next() else { continue };
            let amount: Amount = reservations.map(|reservation| reservation.amount).sum();
            let awaited = trustlines.get(oldest.awaited_link.get_index()).unwrap_or(trustline).get_peer_label();
            let mut message = format!(
                "{amount} on the trustline with {} is reserved for a set-off that has not finished. It waits for {awaited}.",
                trustline.get_peer_label()
            );
            if is_deadline_near {
                let deadline =
                    oldest.time_to_deadline.map(|duration| to_timestamp(now + duration).strftime("%F %R UTC"));
                message += " Keep this node running and connected, or you can lose the amount, and ask that firm to start its node.";
                message.extend(deadline.map(|deadline| format!(" The deadline is {deadline}.")));
            }
            let reservation = trustline.record.state.find_reservation(oldest.lift_id);
            let item = AttentionItem::new(kind, trustline, Some(amount), message);
            self.add_item(
                trustline.link.0.into(),
                item.with_since(reservation.map_or(now - oldest.age, |found| found.booked_at)),
            );
        }
    }
}

impl AttentionItem {
    fn new(kind: AttentionKind, trustline: &Trustline, amount: Option<Amount>, message: String) -> Self {
        let PeerReference { trustline_id, peer_name, account_code } = trustline.get_peer_reference();
        Self {
            kind,
            trustline_id: Some(trustline_id),
            peer_name,
            account_code,
            number: None,
            amount,
            since: None,
            message,
        }
    }

    /// Returns an item about the whole node. It names the first of `trustlines`, because clients may expect one.
    fn for_node(kind: AttentionKind, trustlines: &[Trustline], message: &str) -> Self {
        let (peer_name, message) = (String::new(), message.into());
        match trustlines.first() {
            Some(trustline) => Self::new(kind, trustline, None, message),
            None => Self {
                kind,
                trustline_id: None,
                peer_name,
                account_code: None,
                number: None,
                amount: None,
                since: None,
                message,
            },
        }
    }

    fn with_since(self, time: Time) -> Self {
        Self { since: Some(to_timestamp(time)), ..self }
    }
}

fn format_duration(duration: SignedDuration) -> String {
    match (duration.as_hours(), duration.as_mins()) {
        (hours @ 48.., _) => format!("{} days", hours / 24),
        (hours @ 2.., _) => format!("{hours} hours"),
        (_, minutes @ 2..) => format!("{minutes} minutes"),
        _ => "less than 2 minutes".into(),
    }
}

fn describe_block(trustline: &Trustline, note: Option<&str>) -> AttentionItem {
    let (name, note) = (trustline.get_peer_label(), note.map(|note| format!(" ({note})")).unwrap_or_default());
    let message = format!(
        "The key of {name} is blocked{note}, so no document is saved. Ask that firm for its new key in person or by \
         telephone, and approve it."
    );
    AttentionItem::new(AttentionKind::BlockedKey, trustline, None, message)
}

fn get_kind_name(kind: DocumentKind) -> &'static str {
    match kind {
        DocumentKind::Invoice => "invoice",
        DocumentKind::CreditNote => "credit note",
        DocumentKind::Payment => "payment",
        DocumentKind::Hold => "hold",
        _ => "document",
    }
}

fn describe_refusal(trustline: &Trustline, refusal: &Refusal) -> AttentionItem {
    let kind = get_kind_name(refusal.document.get_kind());
    let (number, name, cause) = (&refusal.document.number, trustline.get_peer_label(), &refusal.rejection);
    let message = format!("The queued {kind} {number} for {name} was not saved: {cause}.");
    let item = AttentionItem::new(AttentionKind::RefusedDocument, trustline, refusal.document.get_amount(), message);
    AttentionItem { number: Some(number.clone()), ..item.with_since(refusal.refused_at) }
}

fn describe_overdue_set_off(trustline: &Trustline, set_off: &AwaitedSetOff) -> AttentionItem {
    let (lift_id, amount, name) = (set_off.lift_id, set_off.edge.amount, trustline.get_peer_label());
    let message = format!(
        "Set-off {lift_id} of {amount} is settled on one trustline, and still awaits {name} after its deadline. Your \
         totals and your journal count both halves. It ends when that firm's node is connected."
    );
    AttentionItem::new(AttentionKind::SplitLift, trustline, Some(amount), message).with_since(set_off.deadline)
}
