//! Walks: depth-first paths along the planned receivables, which close a loop at the first node that they reach twice.
//!
//! A hop of a lift costs the same for any amount, so large loops go first. A walk starts with its node's largest
//! capacity as its least one, lowers that a little with each backtrack, and ends where it meets a much larger walk.

use rand::RngExt;
use sinbrook_ledger::{Amount, LinkId, MAX_HOP_COUNT};

use super::{Route, RouteKind, Search, get_expiry};
use crate::config::*;
use crate::{Backtrack, Context, DiscoveryMessage, Magnitude, Probe, RouteId, Tag};

/// A walk at one node of its path.
#[derive(Debug)]
pub(super) struct Visit {
    /// The walk as it arrived.
    pub probe: Probe,
    /// The part of the downstream plan that other walks leave to this one.
    pub load: Amount,
    /// The links on which other walks have blocked it.
    failed_links: Vec<LinkId>,
}

impl Search {
    pub fn handle_probe(&mut self, context: &mut Context, link: LinkId, mut probe: Probe) {
        if self.links.get_state(link).route_count >= 2 * MAX_ROUTES_PER_LINK {
            return;
        }
        probe.min_capacity = probe.min_capacity.shift(0);
        match self.routes.get(&probe.walk_id) {
            None if !(context.planner.has_choice() && self.has_larger_walk(probe.min_capacity)) => {
                self.add_visit(context, Some(link), probe)
            }
            Some(Route { downstream: Some(_), kind: RouteKind::Visit(visit), .. }) => {
                let bottleneck = probe.bottlenecks.iter().find(|(depth, _)| *depth >= visit.probe.depth);
                match (probe.depth.saturating_sub(visit.probe.depth), bottleneck) {
                    (hop_count @ 3..=MAX_HOP_COUNT, Some(&(_, capacity))) => {
                        self.start_claim(context, link, &probe, capacity, hop_count);
                    }
                    // The visit is on the walk's previous loop, whose claim is still on its way.
                    (0..3, _) => send_backtrack(context, link, &probe, Magnitude::MAX),
                    // No lift can cancel this loop, and a report that is never corrected ends the search for it.
                    _ => send_backtrack(context, link, &probe, Magnitude::ZERO),
                }
            }
            _ => context.send_message(link, DiscoveryMessage::Release(probe.walk_id)),
        }
    }

    pub fn handle_backtrack(&mut self, context: &mut Context, link: LinkId, backtrack: Backtrack) {
        let Backtrack { walk_id, min_capacity, capacity } = backtrack;
        // A report that this node has yet to correct can come back around a loop, and would then confirm itself.
        let is_reliable = self.links.find_outdated_report().is_none();
        self.handle_capacity(context, link, if is_reliable { capacity } else { Magnitude::MAX });
        if self.routes.get(&walk_id).is_some_and(|route| route.downstream == Some(link)) {
            let failed_link = (capacity >= min_capacity).then_some(link);
            let decrease = match failed_link {
                Some(_) => context.random.random_bool(BLOCKED_DECREASE_PROBABILITY).into(),
                None => DEAD_END_DECREASE,
            };
            self.resume_walk(context, walk_id, min_capacity.shift(-decrease), failed_link);
        }
    }

    /// Makes this node the head of a walk again.
    pub(super) fn resume_walk(
        &mut self,
        context: &mut Context,
        walk_id: RouteId,
        min_capacity: Magnitude,
        failed_link: Option<LinkId>,
    ) {
        let Some(mut route) = self.remove_route(context, walk_id) else { return };
        if let RouteKind::Visit(visit) = &mut route.kind {
            visit.probe.min_capacity = visit.probe.min_capacity.min(min_capacity);
            visit.failed_links.extend(failed_link);
            (visit.load, route.downstream, route.expires_at) = (Amount::ZERO, None, get_expiry(context, None));
            self.waiting_walks.push_back(walk_id);
        }
        self.insert_route(context, walk_id, route);
    }

    pub(super) fn start_walk(&mut self, context: &mut Context) {
        // Older walks have higher ids, so new ones cannot keep a walk from finishing a long ring.
        let walk_id = RouteId(!(context.now.0 as u64 / 1_000_000) << 32 | u64::from(context.random.random::<u32>()));
        let min_capacity = self.links.get_capacity();
        let probe = Probe { walk_id, min_capacity, depth: 0, bottlenecks: Vec::new(), tags: Vec::new() };
        self.add_visit(context, None, probe);
    }

    /// Moves each walk whose head is at this node by one hop, unless the plan is changing here.
    pub fn advance_walks(&mut self, context: &mut Context) {
        while self.get_walk_time(context).is_some_and(|time| time <= context.now)
            && let Some(walk_id) = self.waiting_walks.pop_front()
        {
            self.pause_end = self.pause_end.max(context.now - MIN_LINK_DELAY) + PAUSE_PER_WALK;
            if self.routes.get(&walk_id).is_some_and(|route| route.downstream.is_none())
                && let Some(route) = self.remove_route(context, walk_id)
            {
                self.advance_walk(context, route);
            }
        }
    }

    fn has_larger_walk(&self, min_capacity: Magnitude) -> bool {
        let has_priority = |visit: &Visit| {
            visit.probe.depth >= MIN_PRIORITY_DEPTH
                && Magnitude::from_amount(visit.load) > min_capacity.shift(PRIORITY_MARGIN)
        };
        let mut routes = self.routes.values().take(MAX_LIST_LENGTH);
        routes.any(|route| matches!(&route.kind, RouteKind::Visit(visit) if has_priority(visit)))
    }

    fn add_visit(&mut self, context: &mut Context, upstream: Option<LinkId>, probe: Probe) {
        if upstream.is_some() && probe.min_capacity.shift(PRIORITY_MARGIN) >= self.links.get_capacity() {
            self.starts.postpone(context, probe.depth);
        }
        let (walk_id, expires_at) = (probe.walk_id, get_expiry(context, None));
        let kind = RouteKind::Visit(Visit { probe, load: Amount::ZERO, failed_links: Vec::new() });
        self.insert_route(context, walk_id, Route { upstream, downstream: None, expires_at, kind });
        self.waiting_walks.push_back(walk_id);
    }

    fn advance_walk(&mut self, context: &mut Context, mut route: Route) {
        let RouteKind::Visit(visit) = &mut route.kind else { return };
        let is_planned = route.upstream.is_none_or(|link| context.planner.get_outflow(link) > Amount::ZERO);
        let may_lift = is_planned && context.get_lift_time() <= context.now;
        let Some(link) = self.choose_link(visit).filter(|_| may_lift) else {
            let capacity = if may_lift { self.links.get_capacity() } else { Magnitude::ZERO };
            if let Some(upstream) = route.upstream {
                self.record_report(context, upstream, capacity);
                send_backtrack(context, upstream, &visit.probe, capacity);
            } else if (Magnitude::MIN_POSITIVE..visit.probe.min_capacity).contains(&capacity) {
                visit.probe.min_capacity = capacity;
                self.advance_walk(context, route);
            }
            return;
        };
        let mut probe = visit.probe.clone();
        let hint_capacity = probe.min_capacity.shift(-HINT_MARGIN);
        let unclaimed = context.planner.get_unclaimed_receivable(link);
        let free = unclaimed - self.links.get_state(link).walk_load;
        let available = if Magnitude::from_amount(free) < hint_capacity { unclaimed } else { free };
        visit.load = available.min(probe.min_capacity.shift(LOAD_MARGIN).get_max_amount()).max(Amount(1));
        let load_time = context.congestion.get_hop_time() * (WALK_LOAD_HOPS + 3 * u32::from(probe.depth));
        (route.downstream, route.expires_at) = (Some(link), context.now + load_time.min(MAX_WALK_INTERVAL));
        probe.add_edge(self.hints.get_tag(context), Magnitude::from_amount(available));
        let upstream = route.upstream;
        self.insert_route(context, probe.walk_id, route);
        context.send_message(link, DiscoveryMessage::Probe(probe));
        self.hints.send_hints(context, self.links.iter_free(hint_capacity), hint_capacity, upstream);
    }

    /// Returns the link that leads back to the walk's path, or else the one with the largest free capacity.
    fn choose_link(&self, Visit { probe, failed_links, .. }: &Visit) -> Option<LinkId> {
        if probe.depth == u16::MAX || failed_links.len() >= MAX_FAILED_LINK_COUNT {
            return None;
        }
        let is_untried = |link: &LinkId| !failed_links.contains(link);
        let candidates = self.links.iter_free(probe.min_capacity.shift(-HINT_MARGIN)).filter(is_untried);
        self.hints.find_link(candidates, &probe.tags).or_else(|| {
            let shared_link = self.links.find_shared_link(probe.min_capacity, probe.walk_id);
            self.links.iter_free(probe.min_capacity).chain(shared_link).find(is_untried)
        })
    }
}

fn send_backtrack(context: &mut Context, link: LinkId, probe: &Probe, capacity: Magnitude) {
    let backtrack = Backtrack { walk_id: probe.walk_id, min_capacity: probe.min_capacity, capacity };
    context.send_message(link, DiscoveryMessage::Backtrack(backtrack));
}

impl Probe {
    /// Extends the path by an edge of `capacity` from the node with `tag`.
    fn add_edge(&mut self, tag: Tag, capacity: Magnitude) {
        self.tags.truncate(MAX_LIST_LENGTH - 1);
        self.tags.insert(0, tag);
        self.bottlenecks.retain(|&(_, bottleneck)| bottleneck < capacity);
        // A full list extends its last item instead, which can only lower a loop's amount.
        let extended = self.bottlenecks.get(MAX_LIST_LENGTH - 1).map(|&(_, bottleneck)| bottleneck);
        self.bottlenecks.truncate(MAX_LIST_LENGTH - 1);
        self.bottlenecks.push((self.depth, extended.unwrap_or(capacity)));
        self.depth += 1;
    }
}
