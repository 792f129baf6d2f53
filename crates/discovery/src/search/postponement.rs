//! The detection of a lost postponement, which leaves the plans of one link's two ends unequal.
//!
//! That would strand a path in every later batch. The claims behind the link time out, and their release travels upstream.
//! Each creditor that still has the claim confirms the release, so only the link without a confirmation is reset.

use std::collections::BTreeMap;

use sinbrook_ledger::{LinkId, Time};

use super::Search;
use crate::config::*;
use crate::{Context, RouteId};

/// By upstream link and claim: when the node stops waiting for the confirmation of its release.
#[derive(Debug, Default)]
pub(super) struct UnconfirmedReleases(BTreeMap<(LinkId, RouteId), Time>);

impl UnconfirmedReleases {
    pub fn add_release(&mut self, context: &Context, link: LinkId, claim_id: RouteId) {
        let timeout = MAX_REPORT_INTERVAL + context.congestion.get_round_trip(link);
        self.0.insert((link, claim_id), context.now + timeout);
    }

    /// Takes a release or a postponement of `claim_id` from the creditor on `link`. Both ends then have the same plan.
    pub fn confirm_release(&mut self, link: LinkId, claim_id: RouteId) {
        self.0.remove(&(link, claim_id));
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.0.retain(|&(other_link, _), _| other_link != link);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.0.values().copied().min()
    }
}

impl Search {
    /// Resets the plan of each link whose creditor has not confirmed a release in time.
    pub(super) fn expire_unconfirmed_releases(&mut self, context: &mut Context) {
        let expired = Vec::from_iter(self.unconfirmed_releases.0.extract_if(.., |_, time| *time <= context.now));
        for ((link, _), _) in expired {
            self.interrupt_epoch(context, link, MIN_FLOOD_TIME..=MIN_FLOOD_TIME);
        }
    }
}
