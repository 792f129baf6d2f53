//! How documents, claims and lifts change the debts and the plan of a link.

use sinbrook_ledger::{Amount, Debts, Direction, LinkId, ReservationStage};

use super::Planner;
use super::edge::{Bounds, Edge};
use super::prune::Pruning;
use super::returns::Returns;
use crate::{ReservationEvent, Role};

impl Planner {
    /// Takes the `debts` of `link` after any change but an entry of a lift of this epoch. A change that would cause a push is
    /// deferred, and so is the withdrawal of the node's pruning.
    pub fn handle_debts(&mut self, link: LinkId, debts: Debts) {
        let Some(edge) = self.get_edge(link).filter(|edge| edge.debts != debts) else { return };
        let admitted = edge.admitted.unwrap_or(edge.get_unpruned_bounds());
        let undeferred = Edge { debts, admitted: None, ..edge.clone() };
        let can_join_components =
            self.reach.bits != 0 && admitted.max <= Amount::ZERO && debts.payable > edge.debts.payable;
        let is_deferred = can_join_components
            || undeferred.get_residual().is_some_and(|residual| residual.level + self.get_step() < self.level);
        if matches!(self.pruning, Pruning::Active | Pruning::Frozen) {
            (self.pruning, self.has_outdated_pruning) = (Pruning::Frozen, true);
        }
        self.is_postponed &= !is_deferred && !self.has_outdated_pruning;
        self.update_edge(link, |edge| (edge.debts, edge.admitted) = (debts, is_deferred.then_some(admitted)));
        self.update_separation(link, false);
        match is_deferred {
            true => self.deferred_links.insert(link),
            false => self.deferred_links.remove(&link),
        };
    }

    /// Defers the pushes that an adopted level forces. They would start a plan outside a batch, which can raise the whole network.
    pub(super) fn defer_forced_pushes(&mut self) {
        let min_level = self.level - self.get_step();
        let forced = self.residuals.iter().take_while(|(residual, _)| residual.level < min_level);
        for link in Vec::from_iter(forced.map(|&(_, link)| link)) {
            self.update_edge(link, |edge| {
                let (bounds, max_bound) = (edge.get_unpruned_bounds(), edge.outflow.max(Amount::ZERO));
                edge.admitted = Some(bounds.combine(bounds, |bound, _| bound.min(max_bound)));
            });
            self.deferred_links.insert(link);
            self.is_postponed = false;
        }
    }

    pub fn is_deferred(&self, link: LinkId) -> bool {
        self.deferred_links.contains(&link)
    }

    /// Returns whether a change of the debts needs a batch.
    pub fn has_deferred_debt(&self) -> bool {
        !self.is_postponed && (!self.deferred_links.is_empty() || self.has_outdated_pruning)
    }

    /// Leaves the deferred changes for a later batch, or for the end of the hold.
    pub fn postpone_deferred_debt(&mut self) {
        self.is_postponed = true;
    }

    /// Returns whether changes enter the plan at the end of the hold, unless a batch precedes that.
    pub fn has_postponed_changes(&self) -> bool {
        self.is_postponed || self.deferred_excess > 0
    }

    /// Makes all deferred changes part of the plan.
    pub fn admit_deferred_debt(&mut self) {
        self.is_postponed = false;
        self.excess += std::mem::take(&mut self.deferred_excess);
        if std::mem::take(&mut self.has_outdated_pruning) {
            self.withdraw_pruning();
        }
        for link in std::mem::take(&mut self.deferred_links) {
            self.update_edge(link, |edge| edge.admitted = None);
        }
    }

    /// Takes the `debts` of `link` after an entry of a lift, which leaves the planned balance as it is.
    pub fn handle_lift(&mut self, link: LinkId, debts: Debts, event: ReservationEvent) {
        self.pruning = self.pruning.max(Pruning::Frozen);
        let change = event.get_outflow_change();
        self.lifted += i128::from(change.0.max(0));
        self.update_edge(link, |edge| {
            (edge.debts, edge.outflow) = (debts, edge.outflow + change);
            edge.admitted = edge.admitted.map(|bounds| bounds.combine(bounds, |bound, _| bound + change));
            if event.stage == ReservationStage::Committed {
                edge.returns = Returns::default();
            }
        });
    }

    /// Adds to the bounds of `link` what the commit of the open reservation of `event` will add, times `sign`.
    pub fn adjust_awaited(&mut self, link: LinkId, event: ReservationEvent, sign: i16) {
        let mut debts = Debts::default();
        *match (event.role, event.direction) {
            _ if !event.is_correctable => return,
            (Role::Upstream, Direction::Cancel) => &mut debts.restorable_receivable,
            (Role::Upstream, Direction::Restore) => &mut debts.payable,
            (Role::Downstream, Direction::Cancel) => &mut debts.restorable_payable,
            (Role::Downstream, Direction::Restore) => &mut debts.receivable,
        } = Amount(i64::from(sign) * event.amount.0);
        self.update_edge(link, |edge| {
            edge.awaited = edge.awaited.combine(Bounds::from_debts(debts), |bound, change| bound + change);
        });
    }

    /// Takes a `change` of what claims hold on `link`. Pushes ignore claims, because a later lift can undo an earlier one.
    pub fn adjust_claimed(&mut self, link: LinkId, change: Amount) {
        if let Some(Some(edge)) = self.edges.get_mut(link.get_index()) {
            edge.claimed += change;
        }
    }

    /// Hides the excess of a lift that has reserved only one of the node's two edges.
    pub fn adjust_excess(&mut self, change: Amount) {
        self.excess += i128::from(change.0);
    }

    /// Pushes back at most `amount` of the pending amount of `link`, and returns how much that was.
    pub fn withdraw_pending_amount(&mut self, link: LinkId, amount: Amount) -> Amount {
        let amount = amount.min(self.get_pending_amount(link));
        self.update_edge(link, |edge| edge.push(amount));
        amount
    }

    /// Returns the most that a further lift may reserve on `link`, and in which direction. No lift takes a balance past zero.
    pub fn get_claimable_amount(&self, link: LinkId) -> (Amount, Direction) {
        let Some(edge) = self.get_edge(link) else { return (Amount::ZERO, Direction::Cancel) };
        match edge.debts.receivable {
            Amount::ZERO => (edge.get_pending_amount() - edge.claimed, Direction::Restore),
            receivable => (edge.get_pending_amount().min(receivable) - edge.claimed, Direction::Cancel),
        }
    }
}
