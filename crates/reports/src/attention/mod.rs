//! What needs a bookkeeper's attention. It follows from the ledger and the connections, without the books.

mod connections;
mod debts;
mod documents;
mod lifts;

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_formats::numbers::hash_text;
use sinbrook_protocol::ledger::{DocumentKind, Side};
use sinbrook_protocol::{Amount, Time, TrustlineId};
use utoipa::{IntoParams, ToSchema};

use self::lifts::describe_overdue_set_off;
use super::awaited::list_awaited_set_offs;
use super::cursor::{Cursor, build_page};
use super::snapshot::Trustline;
use super::{Direction, LedgerReader, LinkStatus, Page, PeerReference, ReportError, Search};

/// How long a duplicate node stays in the list after it was last seen.
const DUPLICATE_MAX_AGE: Duration = Duration::from_hours(24);

const RESTORED_MESSAGE: &str = "This node has lost data, so it sets nothing off, and earlier queued documents wait. It \
    resumes by itself once the partners that hold its recovery record have answered. If they cannot, wait until all \
    your trustlines are back. Repeat your later write-offs, blocks, withdrawals and settings, and check which set-offs \
    you have exported already. Then confirm by setting clearing to on or off.";

const DEFAULT_MAX_AGE_DAYS: u16 = 30;

/// The filters of the list.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AttentionFilter {
    /// Only items of this kind.
    #[param(inline)]
    pub kind: Option<AttentionKind>,
    /// Only this trustline.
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
    /// After a lost disk, the peer returns approved invoices of past days, and cannot prove that this node had them.
    UnprovenInvoices,
    /// The node was restored, and its owner has not confirmed that. The item concerns all trustlines.
    Restored,
    /// Documents from before a restart wait for absent holders of the recovery record, or for the owner's confirmation.
    UnconfirmedDocuments,
    /// No partner stores the current recovery record. The item concerns all trustlines.
    UnstoredRecord,
    /// A supplier has stated another bank account, and gets no payment until an owner decides.
    ChangedBankDetails,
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
    /// A payment run has announced its bills, and nobody has fetched a file of it. The item concerns all trustlines.
    UnsentPaymentRun,
    /// Payment runs leave out overdue bills of a supplier, for a cause that a person must end.
    UnpaidBills,
    /// A statement of the creditor has raised open amounts, which are not set off until this firm approves them.
    IncreaseAwaitsApproval,
    /// The last run of the connector has failed. The item concerns all trustlines.
    FailedConnector,
    /// Receivables are out of clearing until this firm imports a current file. The item concerns all trustlines.
    OutdatedSource,
    /// A debtor has paid more than its invoices, and no set-off returns that.
    Overpayment,
    /// A debt exceeds its limit.
    OverLimit,
    /// A cancelled set-off can still commit, because a firm on its loop is absent.
    LateCommit,
    /// A set-off has not finished.
    OldReservation,
    /// A part of a debt is out of clearing.
    Held,
    /// A firm that was written off is connected.
    WrittenOffPeerOnline,
    /// One of the two nodes must be upgraded before a new set-off uses the trustline.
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
    #[schema(required)]
    trustline_id: Option<TrustlineId>,
    /// That firm's current name, or empty.
    peer_name: String,
    /// Its code in this firm's accounting system.
    account_code: Option<String>,
    /// The number of the refused or withdrawn document or of the oldest unpaid bill, or the id of the payment run.
    number: Option<String>,
    amount: Option<Amount>,
    since: Option<Timestamp>,
    /// What is wrong, in full sentences.
    pub message: String,
    /// The account, for the kinds that a trustline can have for each of its two.
    #[serde(skip)]
    direction: Option<Direction>,
    /// See [`Self::get_level`].
    #[serde(skip)]
    level: i64,
}

/// What concerns the whole node.
#[derive(Clone, Copy, Default)]
pub struct NodeStatus<'a> {
    /// Its wall clock.
    pub now: Time,
    /// It was restored, and its owner has not confirmed that.
    pub is_restored: bool,
    /// No holder has its current recovery record.
    pub is_record_unstored: bool,
    /// When a second process with its key last dialed it.
    pub duplicate_detected_at: Option<Time>,
    /// Its forced withdrawals, oldest first.
    pub withdrawals: &'a [ForcedWithdrawal],
    /// The suppliers whose new bank details await approval.
    pub changed_accounts: &'a [TrustlineId],
    /// What its payment runs leave unpaid.
    pub payment_problems: &'a [PaymentProblem],
    /// The last run of its connector has failed.
    pub has_connector_error: bool,
}

/// A payment run or bills that need a person.
#[derive(Clone)]
pub struct PaymentProblem {
    /// The kind of its item.
    pub kind: AttentionKind,
    /// The trustline with the supplier of the bills.
    pub trustline_id: Option<TrustlineId>,
    /// Its position among the items of `kind`, which no other item changes.
    pub order: i64,
    /// The id of the run, or the number of the oldest of the bills.
    pub number: String,
    /// What is unpaid.
    pub amount: Amount,
    /// The cause, and the command that ends it.
    pub message: String,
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
    NodeStatus {
        now,
        is_restored,
        is_record_unstored,
        duplicate_detected_at,
        withdrawals,
        changed_accounts,
        payment_problems,
        has_connector_error,
    }: NodeStatus<'_>,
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
    for set_off in list_awaited_set_offs(ledger)?.iter().filter(|set_off| set_off.deadline <= now) {
        let link_index = set_off.edge.link.get_index();
        if let Some((trustline, LinkStatus { is_written_off: false, .. })) =
            trustlines.get(link_index).zip(statuses.get(link_index))
        {
            let order = compute_order(set_off.deadline, &set_off.lift_id.0);
            collector.add_item(order, describe_overdue_set_off(trustline, set_off));
        }
    }
    for withdrawal in withdrawals {
        if let Some(trustline) = trustlines.iter().find(|trustline| trustline.id == withdrawal.trustline_id) {
            collector.add_withdrawal(ledger, trustline, withdrawal, oldest_time)?;
        }
    }
    let indexes = BTreeMap::from_iter(trustlines.iter().zip(0..).map(|(trustline, index)| (trustline.id, index)));
    for PaymentProblem { kind, trustline_id, order, number, amount, message } in payment_problems {
        let index: usize = trustline_id.and_then(|id| indexes.get(&id).copied()).unwrap_or_default();
        if trustline_id.is_none() || statuses.get(index).is_some_and(|status| !status.is_written_off) {
            let item = AttentionItem::for_node(*kind, &trustlines[index..], message);
            collector.add_item(*order, AttentionItem { number: Some(number.clone()), amount: Some(*amount), ..item });
        }
    }
    if is_restored {
        collector.add_item(0, AttentionItem::for_node(AttentionKind::Restored, trustlines, RESTORED_MESSAGE));
    }
    if is_record_unstored {
        let message = "No partner stores your current recovery record: they are offline or out of room, or it is too \
            large. A lost disk would lose your latest settings and queued documents, so make a backup.";
        collector.add_item(0, AttentionItem::for_node(AttentionKind::UnstoredRecord, trustlines, message));
    }
    if has_connector_error {
        let message =
            "The connector cannot keep the books in step with this node. An owner sees the cause in its status.";
        collector.add_item(0, AttentionItem::for_node(AttentionKind::FailedConnector, trustlines, message));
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
        collector.add_other_version(trustline, status);
        if changed_accounts.contains(&trustline.id) {
            collector.add_changed_account(trustline);
        }
        collector.add_uncovered_announcements(ledger, trustline, oldest_time)?;
        Side::ALL.into_iter().for_each(|debtor| collector.add_debt(trustline, debtor));
        Side::ALL.into_iter().for_each(|creditor| collector.add_account(trustline, creditor));
        collector.add_reservations(trustlines, trustline, status, now);
        // A write-off ends the warnings about that firm's absence and debt, but not those about money or lost records.
        use AttentionKind::*;
        let is_hidden = |kind| {
            let is_kept =
                matches!(kind, DuplicateNode | LogConflict | LostEntries | DeadlineNear | OpenTransfer | Overpayment);
            status.is_written_off && !is_kept && kind != WrittenOffPeerOnline
        };
        collector.rows.extract_if(row_count.., |(_, item)| is_hidden(item.kind)).for_each(drop);
    }
    collector.add_outdated_source(trustlines, statuses, now);
    collector.add_single_relays(trustlines, statuses);
    collector.rows.sort_by_key(|(key, _)| *key);
    Ok(build_page(collector.rows, limit))
}

/// Returns an order by the millisecond of `time`, and then by a hash of `identity`.
fn compute_order(time: Time, identity: &[u8]) -> i64 {
    let [first, second, third, ..] = sinbrook_protocol::Digest::compute(&[identity]).0;
    (time.0 / 1_000) << 20 | i64::from_be_bytes([0, 0, 0, 0, 0, first >> 4, second, third])
}

impl Collector<'_> {
    /// `order` sorts the items of one kind. It is in cursors, so it must not depend on other items.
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
}

impl AttentionItem {
    /// Returns a hash that stays the same while the problem lasts, although its amount and message change.
    pub fn compute_key(&self) -> String {
        // Each split and each refusal is an event of its own.
        let since =
            self.since.filter(|_| matches!(self.kind, AttentionKind::SplitLift | AttentionKind::RefusedDocument));
        let account = if self.direction == Some(Direction::Payable) { " payable" } else { "" };
        hash_text(&format!("{:?} {:?} {:?} {since:?}{account}", self.kind, self.trustline_id, self.number))
    }

    /// Returns a number that rises when the problem needs a person again, or `None` if it comes and goes in everyday
    /// work. `unapproved_bills` has the last bill of each trustline that awaits this firm's approval.
    pub fn get_level(&self, unapproved_bills: &BTreeMap<TrustlineId, i64>) -> Option<i64> {
        match self.kind {
            AttentionKind::Held if self.direction == Some(Direction::Payable) => {
                unapproved_bills.get(&self.trustline_id?).copied()
            }
            AttentionKind::Held | AttentionKind::PeerOffline | AttentionKind::NotCaughtUp if self.level == 0 => None,
            _ => Some(self.level),
        }
    }

    /// Returns the item `restored` without a trustline, for a recipient that must learn nothing else.
    pub fn for_restore() -> Self {
        Self::for_node(AttentionKind::Restored, &[], RESTORED_MESSAGE)
    }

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
            direction: None,
            level: 0,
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
                direction: None,
                level: 0,
            },
        }
    }

    fn with_since(self, time: Time) -> Self {
        Self { since: Some(to_timestamp(time)), ..self }
    }
}
