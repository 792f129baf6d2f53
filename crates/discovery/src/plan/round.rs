//! One round of the planner: labels, pushes, levels, and at most one message for each link.

use std::time::Duration;

use rand::RngExt;
use sinbrook_ledger::{Amount, LinkId, Time};

use super::activity::Activity;
use super::batch::Topic;
use super::prune::Pruner;
use super::{LabelUpdate, PlanMessage, Planner, Stage};
use crate::Role;

/// The longest wait for links that are not yet up, and for a neighbour's labels.
pub const NEIGHBOUR_TIMEOUT: Duration = Duration::from_secs(3);
/// The number of hops for which labels must be stable before they prune.
const STABLE_LABEL_HOP_COUNT: u32 = 3;
/// A target is passed on when it exceeds the last request by this many steps.
const MIN_REQUEST_STEP_COUNT: i64 = 4;
/// The age from which excess sets targets in any graph.
const MIN_SHALLOW_TARGET_AGE: u16 = 128;
/// A hub sends the rest in later rounds, by when several of its rises have merged.
const MAX_MESSAGES_PER_ROUND: u32 = 256;

impl Planner {
    /// Returns when the next round is due.
    pub(super) fn get_round_time(&self) -> Option<Time> {
        let next_round_at = self.pacer.get_next_round_time();
        match self.stage {
            Stage::Idle => None,
            Stage::Starting { deadline } if self.edge_count < self.link_count => Some(deadline),
            _ if self.has_input || !self.outbox.is_empty() => Some(next_round_at),
            Stage::Pruning { changed_at } => Some(self.get_stable_time(changed_at).max(next_round_at)),
            _ => self.suspended_until.map(|suspended_until| suspended_until.max(next_round_at)),
        }
    }

    /// Returns when labels that last changed at `changed_at` count as final. Pruning by labels that still change
    /// adds and drops edges, which doubles the messages.
    fn get_stable_time(&self, changed_at: Time) -> Time {
        let timeout = if self.awaited_label_count > 0 { NEIGHBOUR_TIMEOUT } else { Duration::ZERO };
        changed_at + self.pacer.get_travel_time(STABLE_LABEL_HOP_COUNT) + timeout
    }

    pub(super) fn run_round(&mut self, now: Time) {
        self.update_stage(now);
        let reported = std::mem::take(&mut self.neighbour_activity);
        // Suspended excess protects no lift while a small network plans, and would leave a wrong plan to be lifted.
        let is_planning =
            self.level.is_fine() && (self.pacer.get_convergence_time().is_some() || self.pacer.is_overdue());
        let suspension_limit = if is_planning { 0 } else { self.lifted.get_amount(now) };
        let may_suspend =
            suspension_limit > 0 && self.excess <= suspension_limit && !reported.exceeds(suspension_limit);
        let pushed = self.discharge_excess(may_suspend);
        // In a large graph of short loops, plain announcements are cheaper for the bulk of the starting debts.
        let needs_target =
            self.is_deep() || pushed.is_live || self.level.is_fine() || pushed.age >= MIN_SHALLOW_TARGET_AGE;
        if needs_target && self.is_significant(now, pushed) && self.level.get_value() > self.announced_level {
            self.level.extend_target(pushed.age.max(reported.age));
        }
        if !may_suspend {
            self.raise_toward_target(pushed.exceeds(0));
        }
        self.has_input = false;
        let is_suspended = may_suspend && (self.excess > 0 || self.level.get_target() > self.level.get_value());
        self.suspended_until = is_suspended.then(|| now + self.lifted.get_half_life());

        let activity = reported.max(pushed);
        self.update_convergence(now, activity);
        if self.level.is_fine() && pushed.exceeds(0) {
            self.renew_lease(now, Topic::Planning);
        }
        self.send_messages(now, activity.decay());
    }

    fn update_stage(&mut self, now: Time) {
        if matches!(self.stage, Stage::Starting { .. }) {
            let count_edges = |role| self.edges.iter().flatten().filter(|edge| edge.get_role() == Some(role)).count();
            let weight = count_edges(Role::Debtor).min(count_edges(Role::Creditor));
            self.pruner = Some(Pruner::new(self.random.random(), weight));
            self.have_labels_changed = true;
        }
        if self.have_labels_changed {
            self.stage = Stage::Pruning { changed_at: now };
            self.spread_labels();
        }
        let Stage::Pruning { changed_at } = self.stage else { return };
        self.pacer.record_activity(now, 0);
        if now >= self.get_stable_time(changed_at) {
            self.stage = Stage::Planning;
            self.list_links().for_each(|link| self.update_edge(link, |_| {}));
            if let Some(pruner) = self.pruner.as_ref().filter(|pruner| pruner.is_deep()) {
                self.pacer.await_warning(now, pruner.get_loop_length());
            }
        }
    }

    /// Merges all neighbours' labels, whose later stages count only once the earlier ones are equal.
    fn spread_labels(&mut self) {
        while std::mem::take(&mut self.have_labels_changed) {
            for link in self.list_links() {
                self.update_edge(link, |edge| edge.has_sent_labels = false);
            }
        }
    }

    /// Pushes every residual that the level forces. Unless `may_suspend`, then pushes the excess at the lowest level.
    fn discharge_excess(&mut self, may_suspend: bool) -> Activity {
        if let Some((highest, _)) = self.residuals.last().filter(|_| self.excess > 0 && !may_suspend) {
            self.level.skip_climb(highest.level);
        }
        let mut total = Amount::ZERO;
        while let Some(&(residual, link)) = self.residuals.first() {
            let push_level = residual.level + self.level.get_step();
            let amount = match push_level < self.level.get_value() {
                true => residual.amount,
                false if self.excess > 0 && !may_suspend => Amount(self.excess.min(residual.amount.0.into()) as i64),
                false => break,
            };
            self.level.raise_to(push_level);
            total = (total + amount).min(Amount::MAX);
            self.update_edge(link, |edge| {
                edge.outflow += amount;
                edge.unsent_push = Amount(edge.unsent_push.0.saturating_add(amount.0));
            });
        }
        std::mem::take(&mut self.received_activity).with_amount(total)
    }

    /// Rises toward the target, and asks the neighbours that are too low for it to rise too. A region without a deficit
    /// then rises in parallel, where otherwise the excess would have to visit each of its nodes for every step.
    fn raise_toward_target(&mut self, has_pushed: bool) {
        let (target, step) = (self.level.get_target(), self.level.get_step());
        if self.excess != 0 || target <= self.level.get_value() {
            return;
        }
        self.level.raise_to(self.residuals.first().map_or(target, |(residual, _)| target.min(residual.level + step)));
        let min_rise = MIN_REQUEST_STEP_COUNT * step;
        if !has_pushed && target < self.requested_target + min_rise {
            return;
        }
        self.requested_target = target;
        for &(residual, link) in self.residuals.iter().take_while(|(residual, _)| residual.level + step < target) {
            let Some(edge) = &mut self.edges[link.get_index()] else { continue };
            let request = edge.peer_level + target - residual.level - step;
            if request >= edge.request + min_rise {
                (edge.request, edge.has_pending_update) = (request, true);
                self.outbox.add_announcement(link);
            }
        }
    }

    fn send_messages(&mut self, now: Time, activity: Activity) {
        let level = self.level.get_value();
        if level > std::mem::replace(&mut self.announced_level, level) {
            self.list_links().for_each(|link| self.queue_message(link));
        }
        let labels = self.pruner.as_ref().map(|pruner| LabelUpdate {
            labels: pruner.get_labels(),
            distances: pruner.get_distances(),
            size_sketch: self.level.get_size_sketch(),
        });
        let heartbeats = self.leases.each_ref().map(|lease| lease.get_heartbeat(now, self.level.is_fine()));
        let mut message_count = 0;
        while message_count < MAX_MESSAGES_PER_ROUND
            && let Some(link) = self.outbox.pop_link()
        {
            let Some(edge) = &mut self.edges[link.get_index()] else { continue };
            let needs_heartbeat = std::mem::take(&mut edge.needs_heartbeat);
            let heartbeats = std::array::from_fn(|topic| heartbeats[topic].filter(|_| needs_heartbeat[topic]));
            let needs_update = edge.needs_update(&self.level);
            if needs_update || heartbeats != [None; 2] {
                // Heartbeats would carry the activity far from the excess that it stands for.
                let activity = if needs_update { activity } else { Activity::default() };
                let push = std::mem::take(&mut edge.unsent_push);
                let request = std::mem::take(&mut edge.has_pending_update).then_some(edge.request);
                let labels = labels.filter(|_| !edge.has_sent_labels);
                (edge.sent_level, edge.has_sent_labels) = (level, true);
                self.messages.push_back((link, PlanMessage { push, level, request, activity, labels, heartbeats }));
                message_count += 1;
            }
        }
        if !self.outbox.is_empty() {
            self.neighbour_activity = activity;
        }
        self.pacer.finish_round(now, message_count, self.edge_count as u32);
    }

    pub(super) fn queue_message(&mut self, link: LinkId) {
        let Some(edge) = &self.edges[link.get_index()] else { return };
        if edge.unsent_push > Amount::ZERO {
            self.outbox.add_push(link);
        } else if edge.needs_message(&self.level) {
            self.outbox.add_announcement(link);
        }
    }
}
