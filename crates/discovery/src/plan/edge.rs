//! One end's view of the plan on one link.

use sinbrook_ledger::Amount;

use super::level::{EDGE_GAIN, Level};
use super::prune::{Distances, Labels};
use crate::{Debts, Role};

/// The level of a [`Residual`] that lies outside the edge's bounds, and must be pushed at any level.
const FORCED_LEVEL: i64 = i64::MIN;

/// The rise, in steps, that a peer is told of without having asked.
const ANNOUNCED_STEP_COUNT: i64 = 2;

/// An amount that one end can push. Residuals sort in the order in which a node uses them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Residual {
    /// The level at which the push neither gains nor loses. A node pushes its excess one step above it, and must push
    /// the whole residual when it is any higher.
    pub level: i64,
    /// Breaks ties so that the plan has few edges: small plans are emptied first, then large debts are filled.
    rank: (bool, Amount),
    pub amount: Amount,
}

/// One link during an epoch.
#[derive(Clone, Debug, Default)]
pub struct Edge {
    pub debts: Debts,
    /// The part of the payable that waits for the next batch.
    pub deferred: Amount,
    /// The planned payable, or minus the planned receivable. Each end only raises its own, so pushes commute.
    pub outflow: Amount,
    /// The part of the planned receivable that is never pushed back.
    pub claimed: Amount,
    pub peer_level: i64,
    pub peer_labels: Option<Labels>,
    pub peer_distances: Distances,
    /// The ends had different labels when these were last stable, so the edge lies on no cycle.
    pub is_pruned: bool,
    /// The peer's labels are unknown, or will fall when it takes this node's.
    pub awaits_labels: bool,
    pub unsent_push: Amount,
    pub sent_level: i64,
    /// The highest target that this end has asked the peer to rise to, and that the peer has asked of this end.
    pub request: i64,
    pub peer_request: i64,
    /// The peer has not yet been sent `request`, or must be sent this node's activity.
    pub has_pending_update: bool,
    pub has_sent_labels: bool,
    /// This end has chosen the link for heartbeats, or the peer has.
    pub is_chosen: bool,
    pub has_received_heartbeat: bool,
    /// By topic: the peer is due to get this node's last heartbeat.
    pub needs_heartbeat: [bool; 2],
}

impl Edge {
    /// Returns this end's role, or `None` if neither end owes the other.
    pub fn get_role(&self) -> Option<Role> {
        let is_debtor = self.debts.payable > Amount::ZERO;
        is_debtor.then_some(Role::Debtor).or((self.debts.receivable > Amount::ZERO).then_some(Role::Creditor))
    }

    /// Compares the peer's labels with this node's. Labels that are not stable leave the edge as it is.
    pub fn compare_labels(&mut self, labels: &Labels, are_stable: bool) {
        if are_stable {
            self.is_pruned = self.peer_labels.is_some_and(|peer| peer != *labels);
        }
        self.awaits_labels = self.get_role().is_some_and(|role| {
            let peer_role = if role == Role::Debtor { Role::Creditor } else { Role::Debtor };
            self.peer_labels.is_none_or(|peer| peer.find_lower_label(peer_role, labels).is_some())
        });
    }

    /// Returns what this end would push next: a plan above the receivable, the unclaimed planned receivable, or the
    /// unplanned payable.
    pub fn get_residual(&self) -> Option<Residual> {
        let claimed = self.claimed.min(self.debts.receivable);
        let (receivable, payable) = match self.is_pruned {
            true => (claimed, Amount::ZERO),
            false => (self.debts.receivable, self.debts.payable - self.deferred),
        };
        let (level, bound) = [
            (FORCED_LEVEL, -receivable),
            (self.peer_level + EDGE_GAIN, -claimed),
            (self.peer_level - EDGE_GAIN, payable - claimed),
        ]
        .into_iter()
        .find(|&(_, bound)| self.outflow < bound)?;
        let (amount, is_forward) = (bound - self.outflow, self.outflow >= Amount::ZERO);
        Some(Residual { level, rank: (is_forward, if is_forward { -amount } else { amount }), amount })
    }

    /// Returns whether the peer needs a message from a node at `level`.
    pub fn needs_message(&self, level: &Level) -> bool {
        self.needs_heartbeat.contains(&true) || self.needs_update(level)
    }

    /// Returns the same, but without regard to heartbeats.
    pub fn needs_update(&self, level: &Level) -> bool {
        self.unsent_push > Amount::ZERO
            || self.has_pending_update
            || (!self.has_sent_labels && self.get_role().is_some())
            || self.needs_level(level)
    }

    /// The peer needs the level only if it can push here. Where targets are in use, it asks when it needs more than the
    /// level at which it would push.
    fn needs_level(&self, level: &Level) -> bool {
        let (step, rise) = (level.get_step(), level.get_value() - self.sent_level);
        let peer_push_level = self.sent_level + step + if self.outflow > Amount::ZERO { EDGE_GAIN } else { -EDGE_GAIN };
        let is_due = match self.peer_request > self.sent_level {
            true => rise >= step,
            false => {
                rise >= ANNOUNCED_STEP_COUNT * step && (level.get_target() == 0 || self.peer_level >= peer_push_level)
            }
        };
        is_due && !self.is_pruned && self.outflow > -self.debts.receivable
    }
}
