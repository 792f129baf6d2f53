//! The wait on a link on which no later lift could correct an earlier one. It lasts while the plan settles, and after an
//! outage anywhere until the absent firm has had time to return. Such a link is no dead end, so nobody suspects its path.

use std::collections::BTreeSet;

use sinbrook_ledger::{LinkId, Time};

use super::Search;
use crate::Context;
use crate::config::*;

/// The links that no walk takes yet. A wait outlasts its link's epoch, so that a link which keeps failing gets its turn.
#[derive(Debug, Default)]
pub(super) struct FinalLinks {
    links: BTreeSet<LinkId>,
    /// The end of each wait, and whether an outage has prolonged it.
    ends: BTreeSet<(Time, LinkId, bool)>,
}

impl FinalLinks {
    /// Keeps walks off `link`, whose plan has grown, unless it is waiting already.
    pub fn add_link(&mut self, context: &Context, link: LinkId) {
        if self.links.insert(link) {
            let delay = FINAL_LINK_DELAY + context.congestion.get_idle_time(FINAL_LINK_DELAY_HOPS);
            self.ends.insert((context.now + delay.min(MAX_WALK_INTERVAL), link, false));
        }
    }

    pub fn is_waiting(&self, link: LinkId) -> bool {
        self.links.contains(&link)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.ends.first().map(|&(time, ..)| time)
    }
}

impl Search {
    /// Ends the waits that are over, or prolongs them once after an outage.
    pub(super) fn expire_final_links(&mut self, context: &Context) {
        let (FinalLinks { links, ends }, outage_end) = (&mut self.final_links, context.outage_at + OUTAGE_DELAY);
        while let Some(&entry @ (time, link, is_prolonged)) = ends.first()
            && time <= context.now
        {
            ends.remove(&entry);
            if !is_prolonged && context.now < outage_end && context.planner.get_pending_amount(link).0 > 0 {
                ends.insert((outage_end, link, true));
            } else {
                links.remove(&link);
                // The walks that have ended here meanwhile must not delay the next one.
                (self.start_count, self.start_at) = (0, None);
            }
        }
    }
}
