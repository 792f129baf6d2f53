//! The constants of the search. A *margin* is a difference of magnitudes, where 16 is a factor of 2.

use std::time::Duration;

/// The longest lifetime of a route, and the longest suspension of a link.
pub const MAX_WAIT: Duration = Duration::from_secs(400);
/// Walks wait for this time after an admission of debt.
pub const WALK_DELAY_HOPS: u32 = 48;
/// On a link without corrections, they wait for the sum of these times after its plan has grown. That covers two short periods.
pub const FINAL_LINK_DELAY: Duration = Duration::from_secs(4);
pub const FINAL_LINK_DELAY_HOPS: u32 = 256;
/// While the link has had its plan for less than this time, no loop through it is lifted before the plan has converged.
pub const MAX_FINAL_LINK_DELAY: Duration = Duration::from_secs(300);
/// A node's excess or deficit shows that it has not, unless the amount of the loop is this many times as large.
pub const IMBALANCE_RATIO: i128 = 16;
/// Walks wait for up to this time after an outage anywhere. A node floods at most one outage in the second time.
pub const OUTAGE_DELAY: Duration = Duration::from_secs(130);
pub const OUTAGE_INTERVAL: Duration = Duration::from_secs(10);
/// A node with a plan starts a walk within this time, unless another walk passes. Each of its walks doubles that time,
/// up to the maximum, until its plan grows. The first time shrinks with the step and with the period of new debt, down to the second.
pub const WALK_INTERVAL_HOPS: u32 = 8000;
pub const MIN_WALK_INTERVAL_HOPS: u32 = 64;
pub const MAX_WALK_INTERVAL: Duration = Duration::from_secs(120);
/// The first delay is a random fraction of that time to this power, so many walks start as soon as the plan is ready. In steady
/// trade the power is 1, which halves the messages of walks (`journal/walk-population.md`).
pub const FIRST_WALK_EXPONENT: f64 = 1.75;
/// A walk is contended if older walks leave it this much less than the bottleneck of its path, in which an edge counts
/// as one magnitude wider for each such number of hops since.
pub const CONTENTION_MARGIN: i16 = 12;
pub const BOTTLENECK_DECAY_HOPS: u16 = 4;
/// On an idle host, smaller amounts cost frames but no time, so [`FIRST_WALK_EXPONENT`], [`CONTENTION_MARGIN`] and
/// [`HINT_MARGIN`] grow by this factor.
pub const IDLE_HOST_FACTOR: i16 = 2;
/// [`CONTENTION_MARGIN`] does not grow once a node's plan has shrunk by this factor.
pub const TAIL_RATIO: i128 = 64;
/// A node with this many waiting walks sends further ones back.
pub const MAX_WAITING_WALK_COUNT: usize = 64;
/// The loss of capacity that a walk accepts for a shorter loop.
pub const HINT_MARGIN: i16 = 8;
/// That margin once the walk has waited at an overloaded node, whose time goes into each lift whatever its length.
pub const OVERLOAD_HINT_MARGIN: i16 = 3;
/// The loss of amount at which a claim fails.
pub const CLAIM_MARGIN: i16 = 16;
/// The changes of its capacity that a node reports.
pub const REPORTED_DECREASE: i16 = 5;
pub const REPORTED_INCREASE: i16 = 16;
/// After this many reports without a probe from a creditor, a node reports only increases to it.
pub const MAX_UNSOLICITED_REPORT_COUNT: u8 = 4;
/// The least time between two answers to probes on one link, and the delay of the report of a dead end.
pub const REPORT_INTERVAL_HOPS: u32 = 16;
/// That interval grows by the node's computing time for this many frames on each of its links.
pub const REPORT_INTERVAL_FRAMES: u32 = 8;
/// The time for which a walk waits at a node that a backtrack has made a dead end.
pub const BACKTRACK_DELAY_HOPS: u32 = 2;
/// The most items in each list of a message.
pub const MAX_LIST_LENGTH: usize = 192;
/// The most hints in a report, and the number of a node's widest links among which a walk chooses.
pub const MAX_HINT_COUNT: usize = 64;
/// A route expires after this time, and after this many hop times for each edge of its loop.
pub const MIN_ROUTE_LIFETIME: Duration = Duration::from_secs(30);
pub const ROUTE_LIFETIME_HOPS: u32 = 8;
/// A walk's hop counts as at least this time, because a node knows nothing of the other links on its path.
pub const MIN_VISIT_HOP_TIME: Duration = Duration::from_millis(12);
/// The origin of a claim renews it at this interval, for as long as the measured times of its loop explain.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// The reveal timeout of a lift is at least this many times the duration of its claim, and grows by the second time for each hop.
pub const REVEAL_CLAIM_COUNT: u32 = 4;
pub const REVEAL_HOP_TIME: Duration = Duration::from_millis(100);
/// A claim expires one share of this time later for each edge ahead of it, and at most by the second time for each.
pub const CLAIM_EXPIRY_SPREAD: Duration = Duration::from_secs(20);
pub const MAX_CLAIM_EXPIRY_STAGGER: Duration = Duration::from_millis(2500);
/// A sync of its initiator counts up to this time. The claim counts as taking the second number of them.
pub const MAX_SYNC_SECONDS: u8 = 30;
pub const CLAIM_SYNC_COUNT: u32 = 2;
/// A link whose lift fails again is suspended for at most twice as long as before, plus this time.
pub const SUSPENSION_INCREMENT: Duration = Duration::from_secs(10);
/// On a link whose last suspension exceeded the first time, a claim counts as taking the second. Its lift thus has a reveal
/// timeout of 12 s from the third failure on, of 40 s from about the fourth, then of 100 s, and at last of the maximum.
pub const RETRY_CLAIM_DURATIONS: [(Duration, Duration); 4] = [
    (SUSPENSION_INCREMENT, Duration::from_secs(3)),
    (Duration::from_secs(30), Duration::from_secs(10)),
    (Duration::from_secs(60), Duration::from_secs(25)),
    (Duration::from_secs(200), MAX_CLAIM_DELAY),
];
pub const MAX_CLAIM_DELAY: Duration = Duration::from_secs(120);
/// A link leaves the plan after this many lost walks without an answer of its debtor, or without a change of its plan.
/// `journal/lost-walks.md` has the counts of honest networks.
pub const MAX_UNANSWERED_WALK_COUNT: u8 = 2;
pub const MAX_LOST_WALK_COUNT: u8 = 32;
/// The same after this many walks that its debtor has released without another answer, over at least this time.
pub const MAX_RELEASED_WALK_COUNT: u8 = 8;
pub const MIN_RELEASE_PERIOD: Duration = Duration::from_secs(30);
/// A debtor need not answer a probe that follows its last answer within this time.
pub const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// A longer pause of the node, or a longer wait for the reach, explains the expiry of all walks that were open during it.
pub const MAX_WALK_DELAY: Duration = Duration::from_secs(15);
/// A node with a dead end checks its links at the longer of these intervals. `journal/stalled-links.md` has the alternatives.
pub const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(2);
pub const STALL_CHECK_HOPS: u32 = 32;
/// Each check adds 1 to the score of a stalled link up to the first number, which covers ordinary planning, and then its weight.
/// The link leaves the plan at the second number, and returns with the third.
pub const STALL_GRACE_SCORE: f64 = 10.0;
pub const MAX_STALL_SCORE: f64 = 16.0;
pub const PROBATION_STALL_SCORE: f64 = 13.0;
/// The weight is the stalled amount in units of this many median invoices, plus the minimum and up to the maximum.
pub const STALL_UNIT: f64 = 8.0;
pub const MIN_STALL_WEIGHT: f64 = 0.06;
pub const MAX_STALL_WEIGHT: f64 = 8.0;
/// The score falls by this for each interval in which the link is not stalled.
pub const STALL_DECAY: f64 = 0.1;
/// A node whose excess has moved for the first time floods `Planning` at the second interval.
pub const MIN_SLOW_PLANNING_TIME: Duration = Duration::from_secs(5);
pub const PLANNING_INTERVAL: Duration = Duration::from_secs(15);
/// A series of those floods postpones exclusions by at most the longest of these times: from the end of a hold, which leaves
/// them enough of P5's 10 minutes; from the node's last new debt; and before its first batch.
pub const MAX_PLANNING_DELAY: Duration = Duration::from_secs(150);
pub const MAX_PLANNING_HOPS: u32 = 12_000;
pub const MAX_TRADE_PLANNING_DELAY: Duration = Duration::from_secs(400);
pub const MAX_BACKLOG_PLANNING_DELAY: Duration = Duration::from_secs(600);
/// The returns of one series restore the same plan, except while the node rises by up to this.
pub const MAX_CROSSING_RISE: i64 = 10 * super::EDGE_GAIN;
/// A loop with round trips of 600 ms can need this rise for each unit of the step.
pub const MAX_SLOW_RETURN_RISE: i64 = 3 * super::MAX_RETURN_RISE;
/// A node with this many links needs only the second rise. With lifts on that many, it has other loops than a stalled one.
pub const MIN_DENSE_LINK_COUNT: usize = 5;
pub const MAX_DENSE_RETURN_RISE: i64 = 100 * super::EDGE_GAIN;
/// A link leaves the plan for about this time, which doubles with each exclusion up to this many times. A commit halves it.
pub const EXCLUSION_TIME: Duration = Duration::from_secs(8);
pub const MAX_EXCLUSION_DOUBLING_COUNT: u32 = 8;
/// After a lost or forged message, that time has doubled at least this often.
pub const FAULT_DOUBLING_COUNT: u32 = 3;
