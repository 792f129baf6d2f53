//! The capacity of each link for walks: its plan, the debtor's report, and the routes that already use it.

use std::collections::BTreeSet;

use sinbrook_ledger::{Amount, LinkId};

use crate::config::*;
use crate::plan::Planner;
use crate::{Magnitude, RouteId};

/// What the search knows of one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkState {
    /// What the debtor can pass on, if it has reported that since the plan of this edge last grew.
    pub peer_capacity: Option<Magnitude>,
    /// What this node has reported to the creditor.
    pub reported_capacity: Option<Magnitude>,
    /// The walks, claims and lifts on the link.
    pub route_count: u16,
    /// The part of the planned receivable that walks use, and the highest id among those walks.
    pub walk_load: Amount,
    pub max_walk_id: Option<RouteId>,
    /// The planned receivable, bounded by `peer_capacity`.
    capacity: Magnitude,
    /// The share of that which claims and other walks leave for a new walk.
    free_capacity: Magnitude,
}

/// All links, with indexes that spare a hub a scan for each walk.
#[derive(Debug, Default)]
pub struct Links {
    states: Vec<LinkState>,
    by_capacity: BTreeSet<(Magnitude, LinkId)>,
    by_free_capacity: BTreeSet<(Magnitude, LinkId)>,
    by_reported_capacity: BTreeSet<(Magnitude, LinkId)>,
}

impl Links {
    pub fn get_state(&self, link: LinkId) -> LinkState {
        self.states.get(link.get_index()).copied().unwrap_or_default()
    }

    /// Applies `change` to `link`, and derives its capacities from the plan again.
    pub fn update_state(&mut self, planner: &Planner, link: LinkId, change: impl FnOnce(&mut LinkState)) {
        if self.states.len() <= link.get_index() {
            self.states.resize(link.get_index() + 1, LinkState::default());
        }
        let state = &mut self.states[link.get_index()];
        let get_keys = |state: &LinkState| {
            let [capacity, free] =
                [state.capacity, state.free_capacity].map(|key| (key > Magnitude::ZERO).then_some(key));
            [capacity, free, state.reported_capacity]
        };
        let old_keys = get_keys(state);
        change(state);
        let (planned, unclaimed) = (planner.get_planned_receivable(link), planner.get_unclaimed_receivable(link));
        state.capacity = Magnitude::from_amount(planned).min(state.peer_capacity.unwrap_or(Magnitude::MAX));
        let share = Magnitude::from_amount(unclaimed - state.walk_load);
        state.free_capacity =
            if state.route_count < MAX_ROUTES_PER_LINK { share.min(state.capacity) } else { Magnitude::ZERO };
        let indexes = [&mut self.by_capacity, &mut self.by_free_capacity, &mut self.by_reported_capacity];
        for ((index, old_key), key) in indexes.into_iter().zip(old_keys).zip(get_keys(state)) {
            if old_key != key {
                if let Some(key) = old_key {
                    index.remove(&(key, link));
                }
                index.extend(key.map(|key| (key, link)));
            }
        }
    }

    /// Returns the highest capacity of a link.
    pub fn get_capacity(&self) -> Magnitude {
        self.by_capacity.last().map_or(Magnitude::ZERO, |&(capacity, _)| capacity)
    }

    /// Returns the number of links with a capacity.
    pub fn get_usable_count(&self) -> usize {
        self.by_capacity.len()
    }

    /// Returns a link on which this node has reported half of its capacity or less.
    pub fn find_outdated_report(&self) -> Option<LinkId> {
        let &(reported, link) = self.by_reported_capacity.first()?;
        (Magnitude(reported.0 + Magnitude::DOUBLING as u16) <= self.get_capacity()).then_some(link)
    }

    /// Returns the links with a free capacity of at least `min_capacity`, largest first.
    pub fn iter_free(&self, min_capacity: Magnitude) -> impl Iterator<Item = LinkId> {
        self.by_free_capacity.range((min_capacity, LinkId(0))..).rev().map(|&(_, link)| link)
    }

    /// Returns the node's only link with a capacity, if the walks that block it have lower ids than `walk_id`. Otherwise
    /// all walks on a long ring would block each other.
    pub fn find_shared_link(&self, min_capacity: Magnitude, walk_id: RouteId) -> Option<LinkId> {
        let &(capacity, link) = self.by_capacity.first().filter(|_| self.by_capacity.len() == 1)?;
        let LinkState { route_count, max_walk_id, .. } = self.get_state(link);
        (capacity >= min_capacity && route_count < MAX_ROUTES_PER_LINK && max_walk_id? <= walk_id).then_some(link)
    }
}
