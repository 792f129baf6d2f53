//! The constants of batches and of the wait for small amounts. `journal/day-cost.md` has what each rule gains.

use std::ops::Range;
use std::time::Duration;

/// A node subscribes to the floods of this many random neighbours, which connects almost any graph.
pub const SUBSCRIPTION_COUNT: usize = 2;
/// The range of the period. It doubles with each batch, and halves for each [`PERIOD_HALF_LIFE`] by which one is late.
pub const MIN_PERIOD: Duration = Duration::from_secs(1);
pub const MAX_PERIOD: Duration = Duration::from_secs(60);
pub const PERIOD_HALF_LIFE: Duration = Duration::from_secs(10);
/// A quiet batch multiplies the period by at most this, so links that return for 40 s wait for at most 8 s.
pub const MAX_QUIET_GROWTH: f64 = 1.25;
/// The time within which a flood reaches all nodes of an ordinary network.
pub const MAX_FLOOD_TIME: Duration = Duration::from_secs(5);
/// At the longest period, a node starts a batch early by an exponential time with this mean, up to the quantile with this
/// probability. A flood that takes the mean then has about three starters among any number of nodes.
pub const MEAN_HEAD_START: Duration = Duration::from_millis(300);
pub const MIN_HEAD_START_PROBABILITY: f64 = 1e-5;
/// A node adopts a neighbour's period that exceeds its own by this factor. Their holds then differ by at most 12 s, which is
/// less than the grace time of a stalled link.
pub const MAX_PERIOD_RATIO: f64 = 1.2;
/// A batch starts at least this long after its first document, so that it covers the others of the same moment.
pub const BATCH_DELAY: Duration = Duration::from_millis(250);
/// After a flood of an outage, a node assumes further ones for the age of their series divided by this, up to this time.
pub const ASSUMED_OUTAGE_DIVISOR: u32 = 4;
pub const MAX_ASSUMED_OUTAGE_DURATION: Duration = Duration::from_secs(50);
/// A node remembers this many batches, which covers a flood that takes 64 s around a loop at the shortest period.
pub const MAX_JOINED_ID_COUNT: usize = 128;
/// Nothing waits after a batch up to this period. It is also the longest of a small network.
pub const MAX_FULL_PERIOD: Duration = Duration::from_secs(2);
/// At the longest period, debt enters the plan at the first interval, and the batches between are heartbeats. A batch is full
/// after the second.
pub const ADMISSION_INTERVAL: Duration = Duration::from_secs(240);
pub const FULL_BATCH_INTERVAL: Duration = Duration::from_secs(3700);
/// What is deferred at a firm that leaves is lost for the day. So a node admits its debt at the first interval, for the second
/// time after it has heard that a link has gone down.
pub const DEPARTURE_ADMISSION_INTERVAL: Duration = Duration::from_secs(120);
pub const DEPARTURE_MEMORY: Duration = Duration::from_mins(15);
/// Small amounts wait this long after a batch, and their threshold then has this half-life. Both shrink with the period.
pub const HOLD_TIME: Duration = Duration::from_secs(70);
pub const HOLD_HALF_LIFE: Duration = Duration::from_secs(1);
/// After small amounts have waited for this long, a batch ends that wait as if the network were idle.
pub const MAX_HOLD_DURATION: Duration = Duration::from_hours(24);
/// A node is *idle* from the start of this range after its last invoice, and sends an idle check with each batch within it.
pub const IDLE_TIMES: Range<Duration> = Duration::from_secs(200)..Duration::from_secs(330);
/// After a check has passed this many idle nodes, small amounts do not wait for this time. Four of five nodes are idle
/// in ordinary trade, so half of that count would be reached daily among 500 firms.
pub const IDLE_NODE_COUNT: u8 = 128;
pub const IDLE_BATCH_DURATION: Duration = Duration::from_secs(400);
/// From this count on, a check ends the wait at each node that it passes. Up to twice the count, it avoids the source of the batches.
/// That can trap it among a few nodes, so those hops do not count toward [`IDLE_NODE_COUNT`]. A count of 32 is reached
/// about 150 times a day among 500 trading firms.
pub const LOCAL_IDLE_NODE_COUNT: u8 = 62;
/// An amount is *small* below a share of the median invoice. That share grows with the lift hops per invoice, up to this count.
pub const SMALL_AMOUNT_SHARES: Range<f64> = 0.125..0.375;
pub const COSTLY_HOP_COUNT: f64 = 8.0;
/// That share falls with the node's links that are down, but not below this.
pub const MIN_SMALL_AMOUNT_SHARE: f64 = 0.0625;
/// The number of its last documents from which a node computes its own values of the estimates.
pub const SAMPLE_COUNT: usize = 15;
/// The most by which those documents, or one neighbour, move the estimated median in a batch: a quarter of a doubling.
pub const MEDIAN_STEP: f64 = 4.0;
/// The weight of the node's own documents in each update of an estimated mean. One node's estimate of the frequent
/// invoices can end the heartbeats of all, so its own count for less there.
pub const OWN_MEAN_WEIGHT: f64 = 0.25;
pub const OWN_FREQUENT_WEIGHT: f64 = 0.0625;
/// Limits bind if the first percentage of the invoices is near them. Credit is *urgent* if the second is also frequent.
pub const NEAR_LIMIT_PERCENT: f64 = 7.5;
pub const FREQUENT_PERCENT: f64 = 10.0;
/// Where limits bind and credit is not urgent, the threshold of the walks is lower by this factor.
pub const BINDING_THRESHOLD_DIVISOR: i64 = 8;
/// While credit is urgent, a restore costs this many further levels, so a loop must cancel six edges for each one.
pub const URGENT_RESTORE_COST: i64 = 100;
/// The largest excess that stops is then smaller by this factor.
pub const URGENT_STOP_DIVISOR: i64 = 8;
