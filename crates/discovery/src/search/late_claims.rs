//! The refusal of claims that a pause has delayed.
//!
//! The duration of a claim extends the reveal timeout of its lift, and so the time for which a failure holds the loop's other
//! edges. The initiator cannot tell a pause from a slow loop, but the receiver of the delayed frame can.

use std::collections::BTreeSet;
use std::time::Duration;

use sinbrook_ledger::LinkId;

use crate::config::MAX_CLAIM_QUEUEING_DELAY;

#[derive(Debug, Default)]
pub struct LateClaims {
    is_frame_late: bool,
    /// The links without a prompt frame since their last refused claim. Their delay may last, so their claims pass.
    slow_links: BTreeSet<LinkId>,
}

impl LateClaims {
    /// Takes the queueing `delay` of the frame on `link` whose messages follow.
    pub fn handle_frame(&mut self, link: LinkId, delay: Duration) {
        self.is_frame_late = delay > MAX_CLAIM_QUEUEING_DELAY;
        if !self.is_frame_late {
            self.slow_links.remove(&link);
        }
    }

    /// Returns whether the node refuses the claim that has just arrived on `link`.
    pub fn refuse_claim(&mut self, link: LinkId) -> bool {
        self.is_frame_late && self.slow_links.insert(link)
    }
}
