//! Links that come up or go down. Either way the link has no plan afterwards, and no node waits for it.

use sinbrook_ledger::{Amount, LinkId, Time};

use super::Planner;
use super::edge::Edge;
use super::prune::Pruning;
use crate::config::*;

impl Planner {
    pub fn set_link_count(&mut self, link_count: usize, excluded_count: usize) {
        self.excluded_count = excluded_count;
        self.edges.resize(link_count.max(self.edges.len()), None);
    }

    pub fn get_link_count(&self) -> usize {
        self.edges.len()
    }

    /// Returns the links that are up.
    pub fn iter_links(&self) -> impl Iterator<Item = LinkId> {
        (0..self.edges.len() as u32).map(LinkId).filter(|&link| self.is_up(link))
    }

    pub fn is_up(&self, link: LinkId) -> bool {
        self.get_edge(link).is_some()
    }

    /// Returns whether each link is up that the owner has not excluded.
    pub fn has_all_links(&self) -> bool {
        self.up_count + self.excluded_count >= self.edges.len()
    }

    /// Returns the links that are up, as a share of those that the owner has not excluded.
    pub fn get_up_share(&self) -> f64 {
        self.up_count as f64 / self.edges.len().saturating_sub(self.excluded_count).max(self.up_count).max(1) as f64
    }

    /// Returns whether the node has had no link up until just before `now`.
    pub fn is_starting(&self, now: Time) -> bool {
        now < self.started_at + START_DURATION
    }

    /// Starts an epoch of `link`, and returns the level that the node must send to the peer.
    pub fn add_link(&mut self, now: Time, link: LinkId) -> i64 {
        if self.up_count == 0 {
            (self.started_at, self.implied_levels) = (now, Vec::new());
        }
        self.up_count += 1;
        let edge = Edge { restore_cost: self.restore_cost, ..Edge::default() };
        self.edges[link.get_index()].insert(edge).levels.sent_level = self.level;
        if self.is_starting(now) && (self.pruning == Pruning::Pending || self.joining_end.is_some()) {
            self.joining_end = Some(now + LINK_UP_DELAY);
        }
        self.level
    }

    /// Takes the `level` that the peer had when `link` came up. It may be arbitrary.
    pub fn handle_initial_level(&mut self, now: Time, link: LinkId, level: i64) {
        let level = level.clamp(0, self.get_max_level(now));
        let Some(edge) = self.get_edge(link).filter(|edge| edge.levels.peer_level == 0 && level > 0) else { return };
        let implied_level = level - EDGE_GAIN * (edge.debts.payable - edge.debts.receivable).0.signum();
        if self.is_starting(now) {
            self.implied_levels.push(implied_level);
            if implied_level > self.level + MIN_ADOPTED_GAP {
                (self.joining_end, self.is_behind) = (Some(now + LINK_UP_DELAY), true);
            }
        }
        self.update_edge(link, |edge| (edge.levels.peer_level, edge.levels.announced_level) = (level, level));
    }

    /// Ends the wait for further links if that is due. A node that is behind rises to the median level that its neighbours
    /// imply, so that their debts do not all land on it, and a minority of false levels has no effect.
    pub(super) fn finish_joining(&mut self, now: Time) {
        if self.joining_end.take_if(|time| *time <= now).is_some() && std::mem::take(&mut self.is_behind) {
            self.implied_levels.sort_unstable();
            self.raise_level(
                self.implied_levels.get(self.implied_levels.len().saturating_sub(1) / 2).map_or(0, |&level| level),
            );
            self.defer_forced_pushes();
        }
    }

    /// Returns whether the node is far above most of its neighbours. If so, its level falls once all links have gone down.
    pub fn start_reset(&mut self) -> bool {
        let min_level = self.level - MAX_TRUSTED_GAP * self.get_step() / MAX_STEP;
        let low_count = self.edges.iter().flatten().filter(|edge| edge.levels.peer_level < min_level).count();
        self.is_resetting = 2 * low_count > self.up_count;
        self.is_resetting
    }

    /// Ends the epoch of `link`.
    pub fn remove_link(&mut self, link: LinkId, has_hold: bool) {
        // The node's pruning can depend on `peer_pruned`, whose withdrawal it would no longer see.
        if self.get_edge(link).is_some_and(|edge| edge.peer_pruned > Amount::ZERO) {
            self.withdraw_pruning();
        }
        // In steady trade, firms leave all the time, and each would otherwise raise the whole network.
        if has_hold {
            let excess = i128::from(self.get_outflow(link).0.max(0));
            (self.excess, self.deferred_excess) = (self.excess - excess, self.deferred_excess + excess);
        }
        self.update_edge(link, |edge| *edge = Edge::default());
        self.edges[link.get_index()] = None;
        self.deferred_links.remove(&link);
        self.up_count -= 1;
        if self.up_count == 0 && std::mem::take(&mut self.is_resetting) {
            (self.level, self.start_level, self.target) = (0, 0, 0);
        }
        if self.pruning == Pruning::Active {
            self.pruning = Pruning::Frozen;
        }
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_ledger::Debts;

    use super::*;

    #[test]
    fn restore_that_an_adopted_level_forces_waits_for_the_next_batch() {
        let (mut planner, now) = (Planner::default(), Time::default());
        planner.set_link_count(3, 0);
        for (link, level) in (0..).map(LinkId).zip([900, 1000, 1000]) {
            planner.add_link(now, link);
            planner.handle_debts(link, Debts { restorable_receivable: Amount(70), ..Debts::default() });
            planner.handle_initial_level(now, link, level);
        }
        planner.expire_state(now + LINK_UP_DELAY);
        planner.run_round(now + LINK_UP_DELAY);
        assert_eq!((planner.get_level(), planner.get_outflow(LinkId(0))), (1000, Amount::ZERO));
        assert!(planner.has_deferred_debt());
        planner.start_batch(now + LINK_UP_DELAY);
        planner.run_round(now + LINK_UP_DELAY);
        assert_eq!(planner.get_outflow(LinkId(0)), Amount(70));
    }
}
