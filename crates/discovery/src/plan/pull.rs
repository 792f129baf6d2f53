//! Deficits that move toward the excess while small amounts wait.
//!
//! Excess finds a low deficit only once the whole network has risen. In steady trade, a node with a deficit instead falls
//! and *pulls*: it asks a neighbour for a push, which moves the deficit there. A fall forces no other push, so the plan can
//! miss a gain until the next full batch. Such a plan is also *local*: its excess sets no targets at first, and a node announces a
//! small rise only with its next message. `journal/pulls.md` and `journal/local-planning.md` have the gains.

use std::collections::BinaryHeap;

use sinbrook_ledger::{Amount, LinkId, Time};

use super::Planner;
use super::edge::{Edge, Pulls};
use crate::config::*;

impl Edge {
    /// Returns the level to which this end must fall for the peer's next push, and the amount of that push.
    fn get_peer_residual(&self, step: i64) -> Option<(i64, Amount)> {
        let bounds = self.get_bounds();
        let is_forward = self.outflow <= Amount::ZERO;
        let loss = EDGE_GAIN + if is_forward { self.restore_cost } else { 0 };
        let (cost, bound) = [(-EDGE_GAIN, bounds.zero.max(bounds.min)), (loss, bounds.min)]
            .into_iter()
            .find(|&(_, bound)| self.outflow > bound)?;
        let amount = self.outflow - if is_forward { bound } else { bound.max(Amount::ZERO) };
        Some((self.levels.peer_level - cost - step, amount))
    }
}

impl Planner {
    pub(super) fn are_pulls_enabled(&self) -> bool {
        self.max_stopped_excess > Amount::ZERO
    }

    /// Returns the limit of [`Pulls::peer_fall`]. A peer that kept falling or pulling could move excess back and forth forever.
    fn get_max_peer_fall(&self) -> i64 {
        if self.is_small_network() { 0 } else { MAX_PEER_FALL }
    }

    /// Returns whether the node neither sets nor follows targets at `now`. Each target raises most of a shallow graph.
    pub(super) fn is_local(&self, now: Time) -> bool {
        self.are_pulls_enabled() && now < self.local_end
    }

    /// Lets the deficit of a new batch move. A small one that has stopped stays.
    pub(super) fn start_pulls(&mut self, now: Time) {
        self.local_end = now + LOCAL_PLANNING_TIME;
        let (is_local, max_amount) =
            (self.is_local(now), self.max_stopped_excess.0.saturating_mul(MAX_OMITTED_PUSH_RATIO));
        for link in (0..self.edges.len() as u32).map(LinkId) {
            let Some(edge) = &mut self.edges[link.get_index()] else { continue };
            edge.pulls = Pulls::default();
            if is_local {
                edge.levels.clear_requests();
                if edge.levels.announced_level < edge.levels.peer_level
                    && edge.get_residual().is_some_and(|residual| residual.get_amount().0 > max_amount)
                {
                    self.update_edge(link, |edge| edge.levels.peer_level = edge.levels.announced_level);
                }
            }
        }
        self.deficit_age = Some(self.deficit_age.map_or(0, |age| age.min(MAX_SMALL_PULL_AGE)));
        self.has_input |= self.has_movable_deficit();
    }

    /// Completes the falls of both ends of each link, which forces the pushes that pulls have omitted.
    pub fn finish_pulls(&mut self) {
        let level = self.level;
        for link in (0..self.edges.len() as u32).map(LinkId) {
            self.update_edge(link, |edge| {
                edge.levels.peer_level = edge.levels.announced_level;
                edge.has_unsent_bounds |= edge.levels.sent_level > level;
            });
        }
    }

    /// Takes a message on `link` as the answer to the node's pull, and its `peer_level` if that is a fall.
    pub(super) fn handle_fall(&mut self, link: LinkId, peer_level: i64, has_pushed: bool) {
        let (max_fall, min_level) = (self.get_max_peer_fall(), self.level - self.get_step());
        let are_pulls_enabled = self.are_pulls_enabled();
        self.has_input |= self.has_movable_deficit();
        self.update_edge(link, |edge| {
            edge.pulls.open_amount = edge.pulls.unsent_amount;
            edge.pulls.is_unanswered &= !has_pushed;
            let residual = edge.get_residual().filter(|_| are_pulls_enabled);
            let slack = residual.map_or(i64::MAX, |residual| residual.level.saturating_sub(min_level));
            let fall = (edge.levels.peer_level - peer_level).min(slack).min(max_fall - edge.pulls.peer_fall).max(0);
            edge.levels.peer_level -= fall;
            edge.pulls.peer_fall += fall;
        });
    }

    /// Answers a pull of an arbitrary `amount` and `age`, with a push if the peer has fallen far enough.
    pub(super) fn handle_pull(&mut self, link: LinkId, amount: Amount, age: u16) {
        let (level, step, max_fall) = (self.level, self.get_step(), self.get_max_peer_fall());
        let Some(edge) = self.get_edge(link).filter(|edge| edge.pulls.peer_fall < max_fall) else { return };
        let residual = edge.get_residual().filter(|residual| residual.level <= level);
        if residual.is_some() {
            self.deficit_age = self.deficit_age.filter(|_| self.has_movable_deficit()).max(Some(age.saturating_add(1)));
        }
        self.update_edge(link, |edge| {
            residual.into_iter().for_each(|residual| edge.push(residual.get_amount().min(amount)));
            (edge.has_unsent_bounds, edge.pulls.peer_fall) = (true, edge.pulls.peer_fall + step);
        });
    }

    fn has_movable_deficit(&self) -> bool {
        let is_small = -self.excess <= self.max_stopped_excess.0.into();
        let max_age = if is_small { MAX_SMALL_PULL_AGE } else { MAX_PULL_AGE };
        self.excess < 0 && self.are_pulls_enabled() && self.deficit_age.is_some_and(|age| age < max_age)
    }

    /// Pulls the deficit over the peers' residuals with the highest levels, and falls to the last of those. Returns its age.
    pub(super) fn pull_deficit(&mut self) -> Option<u16> {
        self.deficit_age.take_if(|_| self.excess >= 0);
        let age = self.deficit_age.filter(|_| self.has_movable_deficit() && self.joining_end.is_none())?;
        let (step, old_level, mut deficit) = (self.get_step(), self.level, -self.excess);
        let mut residuals = BinaryHeap::new();
        for (link, edge) in self.iter_links().filter_map(|link| Some((link, self.get_edge(link)?))) {
            deficit -= i128::from(edge.pulls.open_amount.0);
            let residual = edge.get_peer_residual(step).filter(|&(level, _)| level >= 0 && !edge.pulls.is_unanswered);
            residuals.extend(residual.map(|residual| (residual, link)));
        }
        while let Some(((level, amount), link)) = residuals.pop().filter(|_| deficit > 0) {
            let amount = Amount(deficit.min(amount.0.into()) as i64);
            (self.level, deficit) = (self.level.min(level), deficit - i128::from(amount.0));
            self.update_edge(link, |edge| {
                edge.pulls = Pulls { unsent_amount: amount, open_amount: amount, is_unanswered: true, ..edge.pulls };
            });
        }
        if deficit > 0 {
            self.deficit_age = Some(MAX_PULL_AGE);
        }
        if self.level < old_level {
            (self.target, self.start_level) = (0, self.start_level.min(self.level));
            self.queue_announcements();
        }
        Some(age)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use sinbrook_ledger::Debts;

    use super::*;
    use crate::PlanMessage;

    const LINK: LinkId = LinkId(0);

    /// Returns a node of a large network in steady trade. It is at level 100, and has not planned its debt of 1,000 to a peer at 200.
    fn build_debtor() -> Planner {
        let mut planner = Planner { level: 100, ..Planner::default() };
        planner.set_link_count(1, 0);
        planner.add_link(Time::default(), LINK);
        planner.set_hold(Amount(1), 0);
        exchange_messages(&mut planner, PlanMessage { level: 200, ..PlanMessage::default() });
        planner.handle_debts(LINK, Debts { payable: Amount(1000), ..Debts::default() });
        planner
    }

    /// Returns what `planner` pushes after `message`.
    fn exchange_messages(planner: &mut Planner, message: PlanMessage) -> Amount {
        planner.handle_message(Time::default(), LINK, message, Duration::ZERO);
        planner.run_round(Time::default());
        planner.poll_message().map_or(Amount::ZERO, |(_, message)| message.push)
    }

    #[test]
    fn fall_forces_its_push_only_after_the_hold() {
        let (mut planner, message) = (build_debtor(), PlanMessage { level: 50, ..PlanMessage::default() });
        assert_eq!(exchange_messages(&mut planner, message), Amount::ZERO);
        assert_eq!(exchange_messages(&mut planner, PlanMessage { pull: Amount(300), ..message }), Amount(300));
        planner.set_hold(Amount::ZERO, 0);
        assert_eq!(exchange_messages(&mut planner, message), Amount(700));
    }

    #[test]
    fn fall_forces_a_large_push_in_the_next_batch() {
        for (max_stopped_excess, expected_push) in [(1, 1000), (4, 0)] {
            let (mut planner, message) = (build_debtor(), PlanMessage { level: 50, ..PlanMessage::default() });
            planner.set_hold(Amount(max_stopped_excess), 0);
            assert_eq!(exchange_messages(&mut planner, message), Amount::ZERO);
            planner.start_batch(Time::default());
            assert_eq!(exchange_messages(&mut planner, message), Amount(expected_push));
        }
    }

    #[test]
    fn request_raises_the_node_only_after_the_local_part_of_a_batch() {
        let (mut planner, start) = (build_debtor(), Time::default());
        planner.handle_all_links_up();
        planner.start_batch(start);
        for (now, expected_level) in [(start, 100), (start + LOCAL_PLANNING_TIME, 150)] {
            let message = PlanMessage { level: 200, request: Some(150), ..PlanMessage::default() };
            planner.handle_message(now, LINK, message, Duration::ZERO);
            planner.run_round(now);
            assert_eq!(planner.get_level(), expected_level);
        }
    }

    #[test]
    fn pull_needs_a_fall_and_is_limited_in_each_batch() {
        let (mut planner, message) = (build_debtor(), PlanMessage { pull: Amount(1), ..PlanMessage::default() });
        assert_eq!(exchange_messages(&mut planner, PlanMessage { level: 200, ..message }), Amount::ZERO);
        let total: Amount = (0..500).map(|_| exchange_messages(&mut planner, message)).sum();
        assert!((1..=MAX_PEER_FALL / MAX_STEP).contains(&total.0), "total is {total}");
    }
}
