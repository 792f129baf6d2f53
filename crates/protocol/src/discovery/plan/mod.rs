//! Pruning and planning: neighbours agree on a circulation that is close to the maximum.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Debts, Role};
use crate::{Amount, LinkId, Time};

/// A message between the [`Planner`] of two neighbours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanMessage {}

impl PlanMessage {
    /// Returns the name under which statistics count this message.
    pub fn get_kind(&self) -> &'static str {
        "push"
    }

    /// Returns whether a neighbour that does not acknowledge this message must leave the plan.
    pub fn needs_acknowledgement(&self) -> bool {
        true
    }
}

/// One node's part of the plan.
#[derive(Debug)]
pub struct Planner {}

impl Planner {
    pub fn new(seed: u64) -> Self {
        Self {}
    }

    pub fn handle_link_up(&mut self, now: Time, link: LinkId, debts: Debts, round_trip: Duration) {}

    pub fn handle_link_down(&mut self, now: Time, link: LinkId) {}

    /// Takes new debts together with a change of the plan that both ends apply for the same log entry: negative for a
    /// reservation, positive for its abort.
    pub fn handle_debts(&mut self, now: Time, link: LinkId, debts: Debts, plan_change: Option<(Role, Amount)>) {}

    pub fn handle_message(&mut self, now: Time, link: LinkId, message: PlanMessage) {}

    /// Takes the node's smoothed queueing delay, by which planning paces itself.
    pub fn set_queueing_delay(&mut self, delay: Duration) {}

    /// Adds to the node's excess, to offset a lift that has changed only one of its two edges so far.
    pub fn adjust_excess(&mut self, change: Amount) {}

    /// Changes the claimed part of the plan on the edge on which this node is the creditor. It is never pushed back.
    pub fn adjust_claimed(&mut self, now: Time, link: LinkId, change: Amount) {}

    /// Returns the plan of an edge, including its claimed part.
    pub fn get_plan(&self, link: LinkId, role: Role) -> Amount {
        Amount::ZERO
    }

    /// Returns the unclaimed plan of an edge that has converged enough to be lifted.
    pub fn get_available(&self, link: LinkId, role: Role) -> Amount {
        Amount::ZERO
    }

    /// Returns the next link on which [`Planner::get_available`] changed, for whatever cause.
    pub fn poll_changed_link(&mut self) -> Option<LinkId> {
        None
    }

    pub fn advance(&mut self, now: Time) {}

    pub fn poll_message(&mut self) -> Option<(LinkId, PlanMessage)> {
        None
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }
}
