//! One end's copy of a trustline's log, and the protocol that keeps both copies equal.
//!
//! An entry is *confirmed* at an end once that end may count on both ends having it: at the follower when it applies
//! the entry, because every effect waits for its write, and at the sequencer when the follower acknowledges it.
//!
//! On a new connection the follower announces its head. The sequencer fetches what it lacks, sends what the follower
//! lacks, and declares the trustline synced. Nothing is appended before that.

mod append;
mod backdating;
mod clock;
mod defaults;
mod deferral;
mod documents;
mod follower;
mod history;
mod import;
mod keys;
mod lifts;
mod lost_rejections;
mod outbox;
mod past_approvals;
mod pending;
mod precedence;
mod refusals;
mod restriction;
mod rollback;
mod sending;
mod sequencer;
mod set_offs;
mod signed_log;
mod statements;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{Applied, Document, Entry, Head, Operation, Rejection, Side, SignedHead, TrustlineState};
use crate::currency::get_minor_unit;
use crate::{
    Amount, ConnectionId, Effects, LedgerEffect, LedgerMessage, LinkId, PublicKey, Signature, StoredEntry, Time,
    TrustlineId, TrustlineRecord,
};
pub use backdating::BackdatedInvoices;
pub use clock::ClockProof;
pub use defaults::ALREADY_OPENED_CAUSE;
use deferral::Deferral;
pub use deferral::Urgency;
use follower::Proposal;
pub use keys::KeyPolicy;
use outbox::Outbox;
use past_approvals::PastApprovals;
pub use pending::{PendingView, WaitReason, WithdrawError};
pub use precedence::Precedence;
use precedence::PrecedenceExchange;
pub(crate) use refusals::MAX_REPORTED_REFUSALS;
pub use refusals::RefusedProposal;
use sequencer::TailEntry;
use set_offs::SetOffRetry;
use signed_log::SignedLog;

/// The most entries in one [`LedgerMessage::Entries`].
pub const MAX_BATCH_ENTRIES: usize = 128;
/// The most entries or proposals that an end sends ahead of the peer's answer.
const WINDOW_ENTRIES: usize = 1024;

/// The first ledger version with the `SetOff` entry and [`Precedence`].
pub const SET_OFF_VERSION: u16 = 7;

/// A peer broke the protocol, or its log differs. The text is for the node's owner.
#[derive(Debug)]
pub struct Violation(pub String);

impl Violation {
    /// Ends the connection with a peer that has returned to a release which cannot read the log.
    pub const OLDER_RELEASE: &str = "the log has entries of a later release, so the older node must be upgraded";
}

impl From<&str> for Violation {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl From<Rejection> for Violation {
    fn from(rejection: Rejection) -> Self {
        Self(format!("invalid entry: {rejection}"))
    }
}

/// The clocks that a replica needs.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// The later of the next two, which a clock that steps back does not lower.
    pub wall_time: Time,
    /// This node's wall clock as it is set now.
    pub system_time: Time,
    /// This node's protocol clock, which never steps.
    pub protocol_time: Time,
    /// The booking time for a new entry. The follower estimates it.
    pub booking_time: Time,
    /// The later of the two ends' wall clocks.
    pub later_time: Time,
    /// How much longer than usual the peer's last frame has taken.
    pub queueing_delay: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Disconnected,
    /// The follower has not announced its head.
    Connected,
    /// The sequencer is behind this head of the follower.
    Fetching(SignedHead),
    /// The sequencer sends what the follower lacks.
    CatchingUp,
    /// The logs are equal, and [`LedgerEffect::Synced`] waits for the disk.
    Finishing,
    Synced,
}

/// One end of a trustline.
#[derive(Debug)]
pub struct Replica {
    /// The identifier that both ends use.
    pub id: TrustlineId,
    /// This end's side.
    pub side: Side,
    /// The confirmed state.
    pub record: TrustlineRecord,
    /// `record` differs from the stored one.
    pub is_dirty: bool,
    /// The sequencer has appended since the last batch, which leaves `record` unchanged.
    pub has_appended: bool,
    /// The trustline has been synced in this run.
    pub has_caught_up: bool,
    /// This follower has lost entries, and the sequencer cannot prove which: it has lost its disk too, or this node has
    /// replaced the key that signed them.
    pub has_unproven_loss: bool,
    /// That catch-up has exceeded the bound on approvals of past days.
    pub has_unproven_invoices: bool,
    /// The owner has accepted those invoices.
    pub accepts_unproven_invoices: bool,
    /// The last connection that has ended was not synced by then.
    pub has_interrupted_catch_up: bool,
    /// The last comparison found that neither log continues the other.
    pub has_conflict: bool,
    /// On this connection, the peer has said that it refuses this node's documents.
    pub is_blocked_by_peer: bool,
    /// At the sequencer, an invoice may be mature by the booking times, but not yet by the clocks.
    pub is_set_off_paused: bool,
    /// The node may have lost decisions of its owner, so it sets nothing off.
    is_restored: bool,
    /// This end's clock has reached a cut-off. The peer is told, so that both plan with the same restorable amounts.
    is_past_cut_off: bool,
    /// Loop detection has been told that this end refuses new restores.
    has_stopped_restores: bool,
    /// What this follower has signed and lost, as the sequencer has proved.
    signed_log: Option<Box<SignedLog>>,
    connection: ConnectionId,
    phase: Phase,
    key_policy: Option<Box<KeyPolicy>>,
    trace: Option<Box<keys::LogTrace>>,
    /// The end of this node's durable log, including the tail.
    durable_head: Head,
    outbox: Outbox,
    /// The peer may have a document of this node that is not in the outbox: one of an earlier run, or one that was
    /// withdrawn by force. A new submission may then be its repeat.
    may_have_untracked_documents: bool,
    /// The latest reading of its own clock that the sequencer has proved to this follower.
    proven_time: Time,
    past_approvals: PastApprovals,
    /// The booking time of the last entry that was on the disk at the start of this run.
    loaded_booked_at: Time,
    /// The sequencer's unconfirmed entries, and the state after them if there are any.
    tail: VecDeque<TailEntry>,
    tail_state: Option<Box<TrustlineState>>,
    /// On this connection: the last entry sent by this end, and the last one that the peer has acknowledged or asked for.
    sent_count: u64,
    acknowledged_count: u64,
    /// The follower's unanswered proposals by nonce, and the last nonce that it used.
    proposals: BTreeMap<u64, Proposal>,
    last_nonce: u64,
    /// By outbox position, the lost rejections that apply once the trustline is synced.
    delayed_rejections: Vec<(u64, Rejection)>,
    /// At the sequencer, what the follower has reported ahead of its head on this connection.
    peer_refusals: Box<[RefusedProposal]>,
    precedence: PrecedenceExchange,
    set_off_retry: Option<SetOffRetry>,
    deferral: Deferral,
}

impl Replica {
    /// Restores a disconnected replica from its stored `record`.
    pub fn new(link: LinkId, record: TrustlineRecord, effects: &dyn Effects) -> Self {
        let own_key = effects.get_signer().get_public_key();
        let mut replica = Self {
            id: TrustlineId::from_keys(own_key, record.peer_key),
            side: Side::from_keys(own_key, record.peer_key),
            is_dirty: false,
            has_appended: false,
            has_caught_up: false,
            has_unproven_loss: false,
            has_unproven_invoices: false,
            accepts_unproven_invoices: false,
            has_interrupted_catch_up: false,
            has_conflict: false,
            is_blocked_by_peer: false,
            is_set_off_paused: false,
            is_restored: false,
            is_past_cut_off: false,
            has_stopped_restores: false,
            signed_log: None,
            connection: ConnectionId { link, generation: 0 },
            phase: Phase::Disconnected,
            key_policy: None,
            trace: None,
            durable_head: record.state.head,
            outbox: Outbox::default(),
            may_have_untracked_documents: true,
            proven_time: Time::default(),
            past_approvals: PastApprovals::default(),
            loaded_booked_at: Time::default(),
            tail: VecDeque::new(),
            tail_state: None,
            sent_count: 0,
            acknowledged_count: 0,
            proposals: BTreeMap::new(),
            last_nonce: 0,
            delayed_rejections: Vec::new(),
            peer_refusals: Box::default(),
            precedence: PrecedenceExchange::default(),
            set_off_retry: None,
            deferral: Deferral::default(),
            record,
        };
        if replica.side == Side::Sequencer {
            replica.load_tail(effects);
        }
        replica.loaded_booked_at = replica.get_latest_state().booked_at;
        replica
    }

    /// Returns the current connection, or the next one while there is none.
    pub fn get_connection_id(&self) -> ConnectionId {
        self.connection
    }

    /// Returns whether the current connection has found both logs equal.
    pub fn is_synced(&self) -> bool {
        self.phase == Phase::Synced
    }

    /// Returns the state after every entry of this end, confirmed or not.
    pub fn get_latest_state(&self) -> &TrustlineState {
        self.tail_state.as_deref().unwrap_or(&self.record.state)
    }

    /// Returns whether a reservation is proposed or open, or its settlement is unconfirmed.
    pub fn has_open_lift(&self) -> bool {
        [&self.record.state, self.get_latest_state()].iter().any(|state| !state.reservations.is_empty())
            || self.proposals.values().any(|proposal| matches!(proposal, Proposal::Reserve(_)))
    }

    /// Returns whether this end has written all of its entries.
    pub fn is_durable(&self) -> bool {
        self.durable_head == self.get_latest_state().head
    }

    /// Returns the smallest amount of the trustline's currency.
    pub fn get_minor_unit(&self) -> Amount {
        get_minor_unit(self.get_currency().unwrap_or_default())
    }

    /// Returns the trustline's currency, once a side has opened.
    pub fn get_currency(&self) -> Option<&str> {
        let currencies = self.get_latest_state().parties.0.iter().map(|party| party.profile.currency.as_str());
        currencies.max().filter(|currency| !currency.is_empty())
    }

    /// Starts a connection. The previous one must have ended.
    pub fn handle_connected(&mut self, effects: &mut dyn Effects) {
        self.phase = Phase::Connected;
        self.trace.take_if(|trace| !trace.is_complete());
        self.signed_log.iter_mut().for_each(|log| log.stop_hashing());
        if self.side == Side::Follower {
            effects.emit_when_durable(LedgerEffect::SendHello(self.connection));
        }
    }

    /// Records the highest `version` of the log protocol that both ends offer on the current connection.
    pub fn set_ledger_version(&mut self, version: u16) -> Result<(), Violation> {
        if !self.get_latest_state().accepts_rules(crate::EntryRules::from_version(version)) {
            return Err(Violation::OLDER_RELEASE.into());
        }
        self.precedence.has_version = true;
        self.is_dirty |= std::mem::replace(&mut self.record.ledger_version, version) != version;
        Ok(())
    }

    /// Returns whether the peer's release can decode `operation`.
    fn is_supported(&self, operation: &Operation) -> bool {
        operation.get_ledger_version() <= self.record.ledger_version
    }

    /// Ends the connection, and answers the waiting submissions as queued.
    pub fn handle_disconnected(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        // Both ends repeat their verdicts. Without a connection, nothing would bound the booking time of a `settle` entry.
        self.deferral = Deferral::default();
        self.connection.generation = self.connection.generation.wrapping_add(1);
        self.has_interrupted_catch_up = !self.is_synced();
        self.phase = Phase::Disconnected;
        self.is_blocked_by_peer = false;
        (self.proposals, self.peer_refusals) = (BTreeMap::new(), Box::default());
        (self.precedence, self.set_off_retry) = (PrecedenceExchange::default(), None);
        self.requeue_documents(clocks, effects);
    }

    /// Handles a message of the log protocol.
    pub fn handle_message(
        &mut self,
        message: LedgerMessage,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        use Side::{Follower, Sequencer};
        match (self.side, self.phase, message) {
            (Sequencer, Phase::Connected, LedgerMessage::Hello(head)) => {
                self.handle_follower_head(head, clocks, effects)
            }
            (Sequencer, Phase::Fetching(target), LedgerMessage::Entries { first_sequence, entries, signature }) => {
                if self.trace_entries(&entries, &signature, target.head, effects)? {
                    return Ok(());
                }
                self.verify_batch(first_sequence, &entries, &signature, effects)?;
                self.adopt_entries(entries, target, clocks, effects)
            }
            (Sequencer, Phase::CatchingUp | Phase::Synced, LedgerMessage::Acknowledge(head)) => {
                self.handle_acknowledgement(head, clocks, effects)
            }
            (Sequencer, Phase::Synced, LedgerMessage::Propose { nonce, authenticator, operation }) => {
                self.handle_proposal(nonce, authenticator, operation, clocks, effects)
            }
            (Sequencer, Phase::Connected, LedgerMessage::RefusedProposals(refusals)) => {
                self.peer_refusals = refusals.into();
                Ok(())
            }
            (_, _, LedgerMessage::Precedence(precedence)) => {
                (self.precedence.received, self.set_off_retry) = (precedence, None);
                Ok(())
            }
            (_, _, LedgerMessage::HoldQueued(is_queued)) => {
                self.set_peer_hold(is_queued);
                Ok(())
            }
            (Follower, Phase::CatchingUp, LedgerMessage::Entries { entries, .. }) if self.is_hashing() => {
                self.hash_entries(&entries, effects)
            }
            (Follower, Phase::CatchingUp, LedgerMessage::Fetch { first_sequence }) => {
                self.answer_fetch(first_sequence, effects)
            }
            (
                Follower,
                Phase::CatchingUp | Phase::Synced,
                LedgerMessage::Entries { first_sequence, entries, signature },
            ) => {
                self.verify_batch(first_sequence, &entries, &signature, effects)?;
                self.follow_entries(entries, signature, clocks, effects)
            }
            (Follower, Phase::CatchingUp, LedgerMessage::Synced { head, .. }) => {
                self.handle_sequencer_head(head, effects)
            }
            (Follower, Phase::CatchingUp, LedgerMessage::RolledBack(booked_at)) => {
                self.handle_rollback_notice(booked_at, clocks, effects);
                Ok(())
            }
            (Follower, Phase::Synced, LedgerMessage::Reject { nonce, rejection }) => {
                self.handle_rejection(nonce, rejection, clocks, effects)
            }
            (_, phase, message) => {
                Err(Violation(format!("unexpected {} message in phase {phase:?}", message.get_kind())))
            }
        }
    }

    /// Completes [`LedgerEffect::Synced`].
    pub fn finish_sync(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        (self.phase, self.has_caught_up, self.has_conflict) = (Phase::Synced, true, false);
        (self.has_unproven_loss, self.signed_log) = (false, None);
        (self.has_unproven_invoices, self.accepts_unproven_invoices) = (false, false);
        if self.side == Side::Sequencer {
            self.report_precedence(effects);
            let head = self.record.state.head;
            self.send_message(LedgerMessage::Synced { head, is_follower_rolled_back: false }, effects);
            self.upgrade_log(clocks, effects);
        }
        self.skip_lost_nonces(clocks.wall_time);
        self.handle_delayed_rejections(clocks, effects);
        self.check_restored_documents(clocks, effects);
        self.fix_queued_directions(effects);
        self.may_have_untracked_documents = false;
    }

    /// Records that this end's log is durable up to `head`. Returns whether [`Self::announce_head`] must follow.
    pub fn set_durable_head(&mut self, head: Head) -> bool {
        let has_grown = std::mem::replace(&mut self.durable_head, head) != head;
        has_grown && matches!(self.phase, Phase::CatchingUp | Phase::Synced) && !self.defers_acknowledgements()
    }

    /// Tells the peer of the durable head, which this node has signed.
    pub fn announce_head(&mut self, signed: SignedHead, effects: &mut dyn Effects) {
        match self.side {
            Side::Sequencer => self.send_entries(Some(signed), effects),
            Side::Follower => self.send_message(LedgerMessage::Acknowledge(signed), effects),
        }
    }

    fn send_message(&self, message: LedgerMessage, effects: &mut dyn Effects) {
        effects.emit(LedgerEffect::Send(self.connection, message));
    }

    fn sign_head(&self, head: Head, effects: &dyn Effects) -> SignedHead {
        SignedHead { head, signature: effects.get_signer().sign(&head.get_signed_message(self.id)) }
    }

    fn verify_head(&self, key: PublicKey, signed: &SignedHead, effects: &dyn Effects) -> Result<(), Violation> {
        if effects.get_signer().verify(&key, &signed.head.get_signed_message(self.id), &signed.signature) {
            return Ok(());
        }
        Err(Violation(format!("the signature of entry {} does not match this log", signed.head.entry_count)))
    }

    /// Checks that `entries` continue the confirmed log, and that the sequencer signed the head after them.
    fn verify_batch(
        &mut self,
        first_sequence: u64,
        entries: &[Entry],
        signature: &Signature,
        effects: &dyn Effects,
    ) -> Result<(), Violation> {
        let head = self.record.state.head;
        if first_sequence != head.entry_count + 1 || !(1..=MAX_BATCH_ENTRIES).contains(&entries.len()) {
            let entry_count = head.entry_count;
            return Err(Violation(format!(
                "{} entries from {first_sequence} after entry {entry_count}",
                entries.len()
            )));
        }
        let head = entries.iter().fold(head, |head, entry| head.chain_entry(entry));
        let signed = SignedHead { head, signature: *signature };
        let result = match self.side {
            Side::Sequencer => self.verify_own_head(entries, &signed, effects),
            Side::Follower => self.verify_head(self.get_peer_signing_key(), &signed, effects),
        };
        result.map_err(|violation| if self.is_synced() { violation } else { self.report_conflict(first_sequence - 1) })
    }

    /// Records that the peer's log has other entries than this one up to `sequence`.
    fn report_conflict(&mut self, sequence: u64) -> Violation {
        self.has_conflict = true;
        Violation(format!("the logs differ at or before entry {sequence}"))
    }

    /// Makes later effects wait for the write of `entry`. The entries of a lift that is on schedule are paced.
    fn require_sync(&self, entry: &Entry, effects: &mut dyn Effects) {
        if self.is_synced() { effects.require_paced_sync(&entry.operation) } else { effects.require_sync() }
    }

    /// Acts on an entry that was just applied to the confirmed state.
    fn handle_confirmed(&mut self, stored: &StoredEntry, applied: Applied, clocks: Clocks, effects: &mut dyn Effects) {
        (self.is_dirty, self.set_off_retry) = (true, None);
        self.end_clock_proofs(&stored.entry);
        let link = self.connection.link;
        match (&stored.entry.operation, applied.reservation) {
            (Operation::Settle(settle), Some(reservation)) => {
                effects.emit(LedgerEffect::Settled(link, reservation, stored.sequence, settle.outcome));
                self.outbox.unblock_documents();
            }
            (Operation::Unlock(_) | Operation::SetOff { .. } | Operation::Mature | Operation::Upgrade { .. }, _) => {
                self.outbox.unblock_documents()
            }
            (_, Some(reservation)) => {
                effects.emit(LedgerEffect::Reserved(link, reservation, self.refuses_reservation(&reservation, clocks)))
            }
            (Operation::Document(document), _) => self.handle_confirmed_document(stored, document, clocks, effects),
            _ => {}
        }
    }

    /// Returns this end's documents that are not saved yet, in order.
    pub fn get_pending_documents(&self) -> impl ExactSizeIterator<Item = &Document> {
        self.outbox.get_documents()
    }
}
