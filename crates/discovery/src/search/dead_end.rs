//! Dead ends: a node that no walk can leave closes its payables, so plan without a cycle falls silent.

use sinbrook_ledger::{LinkId, Time};

use super::Search;
use crate::config::*;
use crate::{Context, DiscoveryMessage, RouteId};

impl Search {
    /// Closes `link` until the next report, and returns a walk to `visit_id` if the creditor has that visit.
    pub(super) fn send_backtrack(&mut self, context: &mut Context, link: LinkId, visit_id: RouteId) {
        self.links.update_state(&context.planner, link, |state| state.is_payable_closed = true);
        context.send_message(link, DiscoveryMessage::Backtrack(visit_id));
    }

    pub fn handle_backtrack(&mut self, context: &mut Context, link: LinkId, visit_id: RouteId) {
        // Each node closes a receivable only before it closes a payable, so the links of a loop cannot close each other.
        if self.links.find_closed_payable().is_none() {
            self.links.update_state(&context.planner, link, |state| state.is_receivable_closed = true);
            // A false dead end that spread as fast as its reopening would go around a long loop forever.
            if self.links.is_dead_end() {
                self.pause_end =
                    self.pause_end.max(context.now + context.congestion.get_hop_time() * BACKTRACK_DELAY_HOPS);
            }
        }
        self.resume_walk(context, link, visit_id);
    }

    /// Closes the payables of a lasting dead end. Reopening has no such delay, and overtakes a false dead end.
    pub(super) fn report_dead_end(&mut self, context: &mut Context) {
        while self.links.is_dead_end()
            && let Some(link) = self.links.find_open_payable()
        {
            self.dead_end_since.get_or_insert(context.now);
            if self.get_dead_end_time(context) > Some(context.now) {
                return;
            }
            self.send_backtrack(context, link, RouteId(0));
        }
        self.dead_end_since = None;
    }

    pub(super) fn get_dead_end_time(&self, context: &Context) -> Option<Time> {
        Some(
            (self.dead_end_since? + context.congestion.get_hop_time() * REPORT_INTERVAL_HOPS)
                .max(context.get_search_time()),
        )
    }
}
