//! Renewals, which keep a claim alive on a slow loop. Only its origin has measured the whole loop, so the other nodes need
//! no estimate of their own. A renewal waits for no disk, and thus reaches them long before the reservation.

use sinbrook_ledger::{LinkId, Time};

use super::{Route, RouteKind, Search};
use crate::config::*;
use crate::{Context, DiscoveryMessage, RouteId};

/// The timer of the renewals at the origin of a claim.
#[derive(Clone, Copy, Debug)]
pub(super) struct Renewals {
    pub next_at: Time,
    pub end: Time,
}

impl Search {
    /// Sends the renewals that are due.
    pub(super) fn renew_claims(&mut self, context: &mut Context) {
        while let Some(&(_, claim_id)) = self.renewal_times.first().filter(|&&(time, _)| time <= context.now) {
            let Some(mut route) = self.remove_route(context, claim_id) else { return };
            let mut is_due = false;
            if let RouteKind::Claim(state) = &mut route.kind {
                let is_on_its_way = state.is_on_its_way();
                state.renewals.iter_mut().for_each(|renewals| {
                    (renewals.next_at, is_due) =
                        (context.now + RENEWAL_INTERVAL, is_on_its_way && context.now < renewals.end);
                });
            }
            self.insert_route(context, claim_id, route);
            if is_due {
                self.renew_claim(context, claim_id, false);
            }
        }
    }

    pub fn handle_renewal(&mut self, context: &mut Context, link: LinkId, claim_id: RouteId, has_returned: bool) {
        if self
            .routes
            .get(&claim_id)
            .is_some_and(|route| route.upstream == Some(link) && route.get_renewal_time().is_none())
        {
            self.renew_claim(context, claim_id, has_returned);
        }
    }

    /// Starts the lifetime of `claim_id` anew, and passes that on. A dishonest origin can do so neither often nor for ever.
    fn renew_claim(&mut self, context: &mut Context, claim_id: RouteId, has_returned: bool) {
        if let Some(Route {
            downstream: Some(link),
            forwarded_at: Some(time),
            expires_at,
            kind: RouteKind::Claim(state),
            ..
        }) = self.routes.get_mut(&claim_id)
            && context.now < *time + MAX_WAIT
            && *expires_at + RENEWAL_INTERVAL / 10 <= context.now + state.lifetime
        {
            self.expiries.remove(&(*expires_at, claim_id));
            *expires_at = context.now + state.lifetime;
            self.expiries.insert((*expires_at, claim_id));
            self.stalls.slow_loop_at = context.now;
            state.has_returned |= has_returned;
            context.send_message(*link, DiscoveryMessage::Renewal { claim_id, has_returned: state.has_returned });
        }
    }
}
