//! Idle checks: random walks that show a lease to be held by only a few firms, or by false heartbeats.

use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::config::*;
use crate::{ActiveFirms, Context, DiscoveryMessage};

/// Sends an idle check that has passed `hop_count` nodes, and before them `active_firms`, to `link_count` random neighbours.
pub fn send_idle_checks(context: &mut Context, hop_count: u8, active_firms: Option<ActiveFirms>, link_count: usize) {
    let message = active_firms.map_or(DiscoveryMessage::IdleCheck { hop_count }, |active_firms| {
        DiscoveryMessage::ResumedIdleCheck { hop_count, active_firms }
    });
    for link in context.planner.iter_links().sample(&mut context.random, link_count) {
        context.send_message(link, message.clone());
    }
}

/// Passes an idle check on, unless it has met too many active firms. Returns whether it has instead passed enough idle nodes.
///
/// A walk cannot avoid a hub, or any firm of a small network. So it counts again from each of its first few active firms.
pub fn forward_idle_check(context: &mut Context, mut hop_count: u8, mut active_firms: Option<ActiveFirms>) -> bool {
    if !context.remainder.is_idle(context.now) {
        if context.planner.is_huge_network() && context.planner.get_link_count() < MIN_HUB_LINK_COUNT {
            return false;
        }
        let ActiveFirms { salt, bits } =
            active_firms.get_or_insert_with(|| ActiveFirms { salt: context.random.random(), bits: 0 });
        let own_bit = 1 << (context.firm_number.wrapping_mul(*salt | 1) >> (u32::BITS - u64::BITS.ilog2()));
        if *bits & own_bit == 0 {
            (*bits, hop_count) = (*bits | own_bit, 0);
        }
        if bits.count_ones() > MAX_ACTIVE_FIRM_COUNT {
            return false;
        }
    }
    let is_complete = u32::from(hop_count) >= QUIET_SAMPLE_COUNT * context.planner.get_step() as u32;
    if !is_complete {
        send_idle_checks(context, hop_count + 1, active_firms, 1);
    }
    is_complete
}
