//! What the [`Discovery`](super::Discovery) of two neighbours send each other. No message names a firm or a path.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::Amount;

use super::plan::PlanMessage;
use super::{ClaimId, Role};

/// The most probes that a search may cause in each direction.
pub const MAX_BUDGET: u16 = 4096;
/// The branch budget of every fourth attempt of a failing origin. It reaches halfway around the longest loop.
pub const DEEP_BRANCH_BUDGET: u8 = 128;
/// The fewest edges on a loop. Two firms share one trustline, which nets their debts by itself.
const MIN_HOP_COUNT: u8 = 3;

/// A message between the [`Discovery`](super::Discovery) of two neighbours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DiscoveryMessage {
    /// Pruning and planning.
    Plan(PlanMessage),
    /// Extends a search by one edge.
    Probe(Probe),
    /// Returns a probe that no edge lets continue.
    DeadEnd(DeadEnd),
    /// The sender has dropped a probe.
    Congestion {
        /// The sender's queueing delay.
        delay: Duration,
        /// The sender has so many links that probes alone can overload it.
        is_large_hub: bool,
    },
    /// Reports a loop to the origin, from debtor to creditor.
    Match(Loop),
    /// Sets an amount aside on the next edge of a loop, from creditor to debtor.
    Claim(Loop),
    /// The sender has given up a claim.
    Release(ClaimId),
}

impl DiscoveryMessage {
    /// Returns the name under which statistics count this message.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Plan(message) => message.get_kind(),
            Self::Probe(_) => "probe",
            Self::DeadEnd(_) => "dead_end",
            Self::Congestion { .. } => "congestion",
            Self::Match(_) => "match",
            Self::Claim(_) => "claim",
            Self::Release(_) => "release",
        }
    }

    /// Returns whether a neighbour that does not acknowledge this message must leave the plan.
    pub fn needs_acknowledgement(&self) -> bool {
        match self {
            Self::Plan(message) => message.needs_acknowledgement(),
            Self::Claim(_) => true,
            // Otherwise origins would abandon a loop through a paused node while its links stay in the plan.
            Self::Probe(probe) => probe.terms.branch_budget == DEEP_BRANCH_BUDGET,
            Self::DeadEnd(_) | Self::Congestion { .. } | Self::Match(_) | Self::Release(_) => false,
        }
    }

    /// Returns whether the message may be dropped while its link is congested.
    pub fn is_droppable(&self) -> bool {
        matches!(self, Self::Probe(_))
    }
}

/// What the origin fixes for all probes of a search.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchTerms {
    /// A random number.
    pub search_id: u64,
    /// Probes use only edges on which at least this is available.
    pub floor: Amount,
    /// The most probes in each direction.
    pub budget: u16,
    /// A probe branches only if each branch gets this budget.
    pub branch_budget: u8,
}

/// One step of a search.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// The search.
    pub terms: SearchTerms,
    /// The sender's role on the edge. Probes from creditors travel downstream.
    pub role: Role,
    /// The least available amount on the path from the origin.
    pub width: Amount,
    /// How many further probes this one may cause.
    pub budget: u16,
    /// Which of the origin's probes began the path.
    pub branch: u8,
    /// The length of the path.
    pub hop_count: u8,
    /// The mean load of the nodes on the path: the milliseconds that they ask to add to a tick.
    pub path_load: u16,
}

impl Probe {
    /// Returns the path load after one more node, whose own load is `load` milliseconds.
    pub(super) fn extend_path_load(&self, load: u16) -> u16 {
        let node_count = u32::from(self.hop_count) + 1;
        ((u32::from(self.path_load) * (node_count - 1) + u32::from(load)) / node_count) as u16
    }

    /// Returns whether all values are in range.
    pub fn is_valid(&self) -> bool {
        let SearchTerms { floor, budget, .. } = self.terms;
        floor.is_positive_in_range() && floor <= self.width && self.budget < budget && budget <= MAX_BUDGET
    }
}

/// The answer to a probe that cannot continue.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeadEnd {
    /// The search.
    pub search_id: u64,
    /// The probe's [`Probe::role`].
    pub role: Role,
    /// The budget that is left for another edge.
    pub budget: u16,
}

/// A loop that a search has found.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loop {
    /// The search whose trees the loop follows.
    pub search_id: u64,
    /// A random number.
    pub claim_id: ClaimId,
    /// The least available amount on the edges seen so far.
    pub amount: Amount,
    /// The budget that would have sufficed to find the loop. The nodes on it adopt that for their own searches.
    pub needed_budget: u16,
    /// The origin's upstream probe whose path ends the loop.
    pub branch: u8,
    /// The number of edges.
    pub hop_count: u8,
}

impl Loop {
    /// Returns whether all values are in range.
    pub fn is_valid(&self) -> bool {
        self.amount.is_positive_in_range() && self.hop_count >= MIN_HOP_COUNT
    }
}
