//! How documents, claims and lifts change the debts and the plan of a link.

use sinbrook_ledger::{Amount, Debts, LinkId, Time};

use super::Planner;
use super::edge::{EdgeState, exceeds_debts};
use super::prune::Pruning;
use super::returns::Returns;
use crate::config::EDGE_GAIN;
use crate::{ReservationEvent, ReservationStage, Role};

impl Planner {
    /// Takes the debts of `link` after a document. Returns whether the node has deferred a payable that it would plan, excess, or
    /// the withdrawal of its pruning, which would disturb the plan of a backlog.
    pub fn handle_debts(&mut self, link: LinkId, debts: Debts) -> bool {
        if matches!(self.pruning, Pruning::Active | Pruning::Frozen) {
            (self.pruning, self.has_outdated_pruning) = (Pruning::Frozen, true);
        }
        let cancelled = self.get_outflow(link).min(self.get_payable(link)) - debts.payable;
        let defers_excess = cancelled > Amount::ZERO && !self.is_small_network();
        if defers_excess {
            self.deferred_excess += i128::from(cancelled.0);
        }
        self.update_debts(link, debts) || self.has_outdated_pruning || defers_excess
    }

    fn update_debts(&mut self, link: LinkId, debts: Debts) -> bool {
        let Some(edge) = self.get_edge(link) else { return false };
        let increase = debts.payable - edge.debts.payable;
        let can_join_components = self.reach.bits != 0 && edge.debts.payable == edge.deferred;
        let is_deferred = increase > Amount::ZERO
            && (can_join_components || edge.levels.peer_level - EDGE_GAIN + self.get_step() < self.level);
        let deferred = edge.deferred + if is_deferred { increase } else { increase.min(Amount::ZERO) };
        self.update_edge(link, |edge| (edge.debts, edge.deferred) = (debts, deferred.max(Amount::ZERO)));
        self.update_separation(link, false);
        is_deferred
    }

    /// Takes the debts of `link` when it comes up, and after a lift of an earlier epoch, whose abort returns its amount to
    /// a restored plan. Returns whether the node has deferred a payable that it would plan.
    pub fn handle_recovery(&mut self, link: LinkId, debts: Debts) -> bool {
        let increase = debts.payable - self.get_payable(link);
        if !self.is_restoring() && self.get_edge(link).is_some_and(|edge| exceeds_debts(debts, edge.max_debts)) {
            self.withdraw_pruning();
        }
        let is_deferred = self.update_debts(link, debts);
        if self.get_edge(link).is_some_and(|edge| edge.state == EdgeState::Restored) {
            self.restore_payable(link, increase);
        }
        is_deferred
    }

    /// Takes the debts of `link` after an entry of a lift.
    pub fn handle_lift(&mut self, link: LinkId, debts: Debts, event: ReservationEvent, series_end: Time) {
        self.pruning = self.pruning.max(Pruning::Frozen);
        let change = event.get_outflow_change();
        (self.lifted, self.lift_series_end) = (self.lifted + i128::from(change.0.max(0)), series_end);
        let level = self.level - self.get_step();
        self.update_edge(link, |edge| {
            (edge.claim_level, edge.returns) = (level, Returns::default());
            (edge.debts, edge.deferred) = (debts, edge.deferred.min(debts.payable));
            edge.outflow += change;
            let Debts { payable, receivable, .. } = &mut edge.reserved;
            let reserved = if event.role == Role::Debtor { payable } else { receivable };
            *reserved += if event.stage == ReservationStage::Reserved { event.amount } else { -event.amount };
            if event.stage == ReservationStage::Committed {
                let Debts { payable, receivable, .. } = &mut edge.max_debts;
                let max_debt = if event.role == Role::Debtor { payable } else { receivable };
                *max_debt = (*max_debt - event.amount).max(Amount::ZERO);
            }
        });
    }

    pub fn admit_deferred_debt(&mut self, link: LinkId) {
        self.deferred_excess = 0;
        if std::mem::take(&mut self.has_outdated_pruning) {
            self.withdraw_pruning();
        }
        self.age = 0;
        self.update_edge(link, |edge| edge.deferred = Amount::ZERO);
    }

    pub fn adjust_claimed(&mut self, link: LinkId, change: Amount) {
        let level = self.level - self.get_step();
        self.update_edge(link, |edge| (edge.claimed, edge.claim_level) = (edge.claimed + change, level));
    }

    /// Hides the excess of a lift that has reserved only one of the node's two edges.
    pub fn adjust_excess(&mut self, change: Amount) {
        self.excess += i128::from(change.0);
    }
}
