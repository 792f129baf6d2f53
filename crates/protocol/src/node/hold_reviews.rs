//! The reviews of derived holds, for which the set-offs of a trustline wait.

use std::collections::BTreeSet;

use super::Node;
use crate::{LinkId, TrustlineId};

impl Node {
    /// Declares that the caller derives holds, and reviews each link of [`Self::list_due_hold_reviews`]. The trustlines
    /// `due_ids` start with a due review, also if a lost ledger gets them back only later.
    pub fn enable_hold_reviews(&mut self, due_ids: BTreeSet<TrustlineId>) {
        self.first_review_ids = Some(due_ids);
        self.iter_links().for_each(|link| self.start_hold_reviews(link));
    }

    pub(super) fn start_hold_reviews(&mut self, link: LinkId) {
        let Some(due_ids) = &mut self.first_review_ids else { return };
        let replica = &mut self.links[link.get_index()].replica;
        replica.enable_hold_reviews();
        if due_ids.remove(&replica.id) {
            self.require_hold_review(link);
        }
    }

    /// Returns the links whose receivables are out of set-offs until [`Self::finish_hold_review`].
    pub fn list_due_hold_reviews(&self) -> Vec<LinkId> {
        self.iter_links().filter(|link| self.is_hold_review_due(*link)).collect()
    }

    /// Returns whether `link` is one of them.
    pub fn is_hold_review_due(&self, link: LinkId) -> bool {
        self.links[link.get_index()].replica.is_hold_review_due()
    }

    /// Makes `link` one of them.
    pub fn require_hold_review(&mut self, link: LinkId) {
        self.links[link.get_index()].replica.require_hold_review(0, &mut self.effects);
        self.activate_link(link);
    }

    /// Returns the `start` of a review of `link` that starts now.
    pub fn get_hold_review_start(&self, link: LinkId) -> (u64, u64) {
        self.links[link.get_index()].replica.get_hold_review_start()
    }

    /// Records that the holds of a review of `link` are submitted. If it `is_watched`, the next credit requires another.
    pub fn finish_hold_review(&mut self, link: LinkId, start: (u64, u64), is_watched: bool) {
        self.links[link.get_index()].replica.finish_hold_review(start, is_watched, &mut self.effects);
        self.activate_link(link);
    }
}
