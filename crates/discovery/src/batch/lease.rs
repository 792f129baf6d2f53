//! The *lease* under which new debt waits while trade continues.
//!
//! A node with a document takes or renews the lease by a heartbeat, and is its *holder* until the next renewal. Later
//! documents send a *notice* back along the path of that heartbeat, so the holder can end the lease soon after the last
//! one. If the holder fails, the lease expires by itself.

use std::time::Duration;

use sinbrook_ledger::{LinkId, Time};

use crate::config::*;
use crate::{BatchKind, Context, DiscoveryMessage, Heartbeat, Notice};

/// Where a node's notices go.
#[derive(Debug, Default)]
enum Holder {
    /// There is no lease, or the link toward its holder has failed.
    #[default]
    Unknown,
    /// The holder is behind this link.
    Remote(LinkId),
    /// This node is the holder, and has counted the notices since its heartbeat.
    Local { notice_count: u32, near_limit_count: u32 },
    /// The lease was ended early, and no heartbeat extends it.
    Released,
}

/// One node's copy of the lease.
#[derive(Debug, Default)]
pub struct Lease {
    pub start: Time,
    pub end: Time,
    holder: Holder,
    /// That of the last adopted heartbeat, and whether it has replaced a concurrent one.
    issued_at: Time,
    has_replaced_holder: bool,
    /// When this node learned of the lease.
    opened_at: Time,
    /// The number of leases that have followed each other closely. It multiplies their least duration.
    backoff_count: u8,
    last_notice_at: Time,
}

impl Lease {
    /// Returns whether the lease runs, and has lasted longer than a burst.
    pub fn is_steady(&self, now: Time) -> bool {
        (self.start + 2 * MIN_BATCH_PERIOD..self.end).contains(&now)
    }

    /// Returns whether the lease runs, and has not been released.
    pub fn is_held(&self, now: Time) -> bool {
        now < self.end && !matches!(self.holder, Holder::Released)
    }

    pub fn get_duration(&self) -> Duration {
        self.end - self.start
    }

    /// Returns the time after its end within which the lease has ended at all nodes, and their planners have started.
    pub fn get_end_tolerance(&self, context: &Context) -> Duration {
        match self.holder {
            Holder::Released => context.get_flood_time() * context.planner.get_step() as u32,
            _ => self.get_duration().min(MAX_LEASE) / 8,
        }
    }

    /// Returns the heartbeat with which a document takes the lease, or doubles one that is nearly over.
    pub fn build_renewal(&self, context: &Context) -> Option<Heartbeat> {
        let (now, duration) = (context.now, self.get_duration());
        if self.end <= now {
            // A batch costs more in a larger network.
            let size_factor = 2 * context.planner.get_step() as u32 - 1;
            let duration = context.get_flood_time() * size_factor * self.get_next_backoff_count(now).into();
            return Some(Heartbeat::new(context, now, now..now + duration, now));
        }
        let is_due = self.end - now < self.get_renewal_margin();
        is_due.then(|| Heartbeat::new(context, now, self.start..self.end + duration, now))
    }

    /// Returns the heartbeat with which the holder of a burst renews the lease before any other node would. A new holder
    /// has counted no notices yet, so it could not end the lease if the burst stopped just then.
    pub fn build_holder_renewal(&self, context: &Context) -> Option<Heartbeat> {
        let now = context.now;
        let is_due = matches!(self.holder, Holder::Local { notice_count: QUIET_SAMPLE_COUNT.., .. })
            && !self.is_steady(now)
            && (self.end - self.get_renewal_margin() * 5 / 4..self.end).contains(&now);
        is_due.then(|| Heartbeat::new(context, now, self.start..self.end + self.get_duration(), self.issued_at))
    }

    /// Returns how long before its end a document renews the lease.
    fn get_renewal_margin(&self) -> Duration {
        (self.get_duration() / 2).min(MAX_LEASE / 4)
    }

    /// Returns the heartbeat for a neighbour while the lease runs. It deducts the link delay, so that the lease expires
    /// everywhere at once, and a heartbeat cannot circulate.
    pub fn build_heartbeat(&self, context: &Context) -> Option<DiscoveryMessage> {
        let arrival = context.now + context.congestion.get_link_delay();
        (arrival < self.end).then(|| {
            DiscoveryMessage::Heartbeat(Heartbeat::new(context, arrival, self.start..self.end, self.issued_at))
        })
    }

    /// Takes a `heartbeat` from `source` or from this node, and returns whether it is new.
    ///
    /// The least duration of a new lease and the least extension both grow, which limits the rate of false floods.
    pub fn adopt_heartbeat(&mut self, now: Time, source: Option<LinkId>, heartbeat: Heartbeat) -> bool {
        let start = now - Duration::from_millis(heartbeat.age_ms.into());
        let end = now + Duration::from_millis(heartbeat.remaining_ms.into()).min(MAX_LEASE);
        if self.end <= now {
            let backoff_count = self.get_next_backoff_count(now);
            if end - now < MIN_FLOOD_TIME / 2 * backoff_count.into() {
                return false;
            }
            *self = Self { start, end, opened_at: now, backoff_count, ..Self::default() };
        } else if matches!(self.holder, Holder::Released) {
            return false;
        } else if end - self.end > self.get_min_extension(now) {
            (self.start, self.end, self.has_replaced_holder) = (self.start.min(start), end, false);
        } else if heartbeat.issued_at < self.issued_at && !self.has_replaced_holder && 2 * (end - now) > self.end - now
        {
            // Of concurrent holders the first one remains. A later one would hear only a few firms.
            self.has_replaced_holder = true;
        } else {
            return false;
        }
        if source.is_some() || heartbeat.issued_at != self.issued_at {
            self.holder = source.map_or(Holder::Local { notice_count: 0, near_limit_count: 0 }, Holder::Remote);
        }
        (self.issued_at, self.last_notice_at) = (heartbeat.issued_at, now);
        true
    }

    /// Concurrent leases can differ in their backoff, and must still end within [`Lease::get_end_tolerance`].
    fn get_min_extension(&self, now: Time) -> Duration {
        let is_concurrent = now - self.opened_at < (self.get_duration() / 8).max(MIN_FLOOD_TIME / 2);
        (self.get_duration() / if is_concurrent { 8 } else { 2 }).min(MAX_LEASE / 8)
    }

    /// Returns whether a neighbour's `remaining_ms` belongs to a far shorter lease, as after a pause or a restart.
    pub fn is_outdated(&self, now: Time, remaining_ms: u32) -> bool {
        self.end - now > Duration::from_millis(remaining_ms.into()) + self.get_duration().min(MAX_LEASE) / 3
    }

    /// Ends the lease after the flood time, and returns the announcement for the neighbours. Returns `None` if it has ended
    /// before, or if `remaining_ms` is outdated.
    pub fn release_early(&mut self, context: &Context, remaining_ms: u32) -> Option<BatchKind> {
        let remaining = self.end - context.now;
        if remaining.is_zero() || self.is_outdated(context.now, remaining_ms) || matches!(self.holder, Holder::Released)
        {
            return None;
        }
        let min_end = self.opened_at + MIN_FLOOD_TIME * self.backoff_count.into();
        self.end = self.end.min(min_end.max(context.now + context.get_flood_time()));
        self.holder = Holder::Released;
        Some(BatchKind::Final { remaining_ms: remaining.as_millis() as u32 })
    }

    /// Returns whether the holder releases the lease now. One that was paused has unread notices, and waits again.
    pub fn poll_release(&mut self, context: &Context) -> bool {
        let Some(time) = self.get_release_time(context).filter(|&time| time <= context.now) else { return false };
        self.last_notice_at = context.now;
        context.now - time < context.get_flood_time()
    }

    pub fn handle_link_change(&mut self, link: LinkId) {
        if matches!(self.holder, Holder::Remote(holder_link) if holder_link == link) {
            self.holder = Holder::Unknown;
        }
    }

    /// Counts or forwards `notice`, unless it closely follows another one.
    pub fn handle_notice(&mut self, context: &mut Context, notice: Notice) {
        if self.end <= context.now || context.now - self.last_notice_at < MIN_FLOOD_TIME / 8 {
            return;
        }
        match &mut self.holder {
            &mut Holder::Remote(link) if notice.hop_count < FLOOD_HOPS => {
                let hop_count = notice.hop_count + 1;
                context.send_message(link, DiscoveryMessage::Notice(Notice { hop_count, ..notice }));
            }
            Holder::Local { notice_count, near_limit_count } => {
                *notice_count += 1;
                *near_limit_count += u32::from(notice.is_near_limit);
            }
            _ => return,
        }
        self.last_notice_at = context.now;
    }

    /// Returns a low estimate of the share of invoices that are near their limits. It is zero except at the holder.
    pub fn get_near_limit_share(&self) -> f64 {
        let Holder::Local { notice_count, near_limit_count } = self.holder else { return 0.0 };
        f64::from(near_limit_count.saturating_sub(QUIET_SAMPLE_COUNT.isqrt()))
            / f64::from(notice_count + QUIET_SAMPLE_COUNT)
    }

    /// Returns when the holder takes trade for ended, if that is before the lease expires.
    ///
    /// After n random arrivals in a time t, the next interval exceeds s with the probability (1 + s / t)^−n.
    pub fn get_release_time(&self, context: &Context) -> Option<Time> {
        let Holder::Local { notice_count: notice_count @ 1.., .. } = self.holder else { return None };
        let factor = (f64::from(QUIET_SAMPLE_COUNT) / f64::from(notice_count)).exp_m1();
        let flood_time = context.get_flood_time();
        let quiet_time = (self.last_notice_at - self.issued_at).mul_f64(factor);
        let time = self.last_notice_at + quiet_time.max(flood_time * self.backoff_count.into());
        (time.max(context.now) + flood_time < self.end).then_some(time)
    }

    fn get_next_backoff_count(&self, now: Time) -> u8 {
        if now - self.end < MIN_BATCH_PERIOD { self.backoff_count.saturating_add(1) } else { 1 }
    }
}

impl Heartbeat {
    /// Returns the heartbeat as of its arrival, if its `queueing_delay` shows a pause or a stall. The lease would otherwise end
    /// that much later at the receiver, whose debt would miss the batch.
    pub(crate) fn deduct_stall(self, queueing_delay: Duration) -> Self {
        let stall_ms = if queueing_delay > MIN_FLOOD_TIME { queueing_delay.as_millis() as u32 } else { 0 };
        let (age_ms, remaining_ms) = (self.age_ms.saturating_add(stall_ms), self.remaining_ms.saturating_sub(stall_ms));
        Self { age_ms, remaining_ms, ..self }
    }

    /// Describes the lease over `period` to a node that receives the heartbeat at `arrival`.
    fn new(context: &Context, arrival: Time, period: std::ops::Range<Time>, issued_at: Time) -> Self {
        let [age_ms, remaining_ms] =
            [arrival - period.start, period.end - arrival].map(|duration| duration.min(MAX_LEASE).as_millis() as u32);
        Self { age_ms, remaining_ms, issued_at, size_sketch: context.planner.get_size_sketch() }
    }
}
