//! The reviews of derived holds, for which the set-offs of a trustline wait.

use super::Node;
use crate::LinkId;

impl Node {
    /// Declares that the caller derives holds, and reviews each link of [`Self::list_due_hold_reviews`].
    pub fn enable_hold_reviews(&mut self) {
        self.has_hold_reviews = true;
        self.links.iter_mut().for_each(|state| state.replica.enable_hold_reviews());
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

    /// Records that the holds which follow from the first `entry_count` entries of `link` are submitted.
    pub fn finish_hold_review(&mut self, link: LinkId, entry_count: u64) {
        self.links[link.get_index()].replica.finish_hold_review(entry_count, &mut self.effects);
        self.activate_link(link);
    }
}
