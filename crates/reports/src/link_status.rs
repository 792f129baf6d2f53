//! What the running node knows about a trustline and the ledger does not.

use std::time::Duration;

use jiff::Timestamp;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Party;
use sinbrook_protocol::lift::ReservationStatus;
use sinbrook_protocol::node::{Duplicate, TrustlineView};

/// A trustline's connection, outbox and lifts, and how far its log can be trusted.
#[derive(Clone, Default)]
pub struct LinkStatus {
    /// The peer is not connected, although the trustline is in use: it is not both closed and settled.
    pub is_offline: bool,
    /// The log may still lack entries: the trustline is in use, or may have been reopened since the state of an old disk.
    pub is_stale: bool,
    /// A connection has found both logs equal since this node started.
    pub has_caught_up: bool,
    /// The last connection has ended before it found them equal.
    pub has_interrupted_catch_up: bool,
    /// The current connection has found both logs equal.
    pub is_synced: bool,
    /// Set while there is no connection.
    pub absence: Option<PeerOutage>,
    /// The `host:port` of the relay that carries the connection, if neither firm has another.
    pub only_relay: Option<String>,
    /// The log has every entry that the node is known to have had in an earlier run.
    pub has_known_entries: bool,
    /// This firm has blocked the peer's key.
    pub is_blocked: bool,
    /// Why it has done so.
    pub block_note: Option<String>,
    /// The last attempt to connect has failed because one of the two firms refuses the other's key.
    pub is_key_refused: bool,
    /// This firm has written the peer off.
    pub is_written_off: bool,
    /// The connected peer has another version of loop detection.
    pub has_other_version: bool,
    /// By how much the connected peer's wall clock differs from this node's.
    pub clock_difference: Duration,
    /// By how much it is behind this node's.
    pub peer_clock_lag: Duration,
    /// Set-offs wait for the delay of invoices that a slow clock has backdated.
    pub is_set_off_paused: bool,
    /// The open reservations, oldest first.
    pub reservations: Vec<ReservationStatus>,
    /// The number of documents in the outbox.
    pub pending_count: usize,
    /// How many of them come from an earlier run, and wait for the holders of the recovery record or for the owner.
    pub unconfirmed_count: usize,
    /// The protocol violation that ended the last connection.
    pub violation: Option<String>,
    /// Neither of the two logs continues the other.
    pub has_log_conflict: bool,
    /// Set if the log has lost entries, or may have because both ends have lost their disks: the number of known ones.
    pub lost_entry_count: Option<u64>,
    /// The catch-up after a lost disk waits for the owner to accept invoices that may be backdated.
    pub has_unproven_invoices: bool,
    /// The last time that two instances of one end met.
    pub duplicate: Option<Duplicate>,
}

/// Since when and why a peer is not connected.
#[derive(Clone)]
pub struct PeerOutage {
    /// The end of the last connection.
    pub since: Timestamp,
    /// The cause, as a clause.
    pub cause: String,
}

impl LinkStatus {
    /// Returns the part of the status that follows from `view` and `has_known_entries`.
    pub fn from_view(view: TrustlineView<'_>, has_known_entries: bool) -> Self {
        let TrustlineView { is_connected, has_caught_up, pending_count, record, .. } = view;
        // A log that a side has not opened yet may be that of an empty disk.
        let was_opened = record.state.parties.0.iter().all(Party::has_opened);
        let is_in_use = !was_opened || record.state.is_open() || record.state.get_debt(view.side) != Amount::ZERO;
        Self {
            is_offline: !is_connected && (is_in_use || pending_count > 0),
            is_stale: !has_caught_up && (is_in_use || is_connected || !has_known_entries),
            has_caught_up,
            has_interrupted_catch_up: view.has_interrupted_catch_up,
            has_known_entries,
            pending_count,
            is_synced: view.is_synced,
            violation: view.violation.map(Into::into),
            has_log_conflict: view.has_log_conflict,
            duplicate: view.duplicate,
            is_blocked: view.is_blocked,
            ..Self::default()
        }
    }
}
