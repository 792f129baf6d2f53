//! The constants of batches, the remainder and absent links.

use std::time::Duration;

/// The *flood time*, in which a message reaches the whole network, is this many hops, and at least this duration.
pub const FLOOD_HOPS: u8 = 32;
pub const MIN_FLOOD_TIME: Duration = Duration::from_millis(500);
/// A node subscribes to the floods of this many random neighbours, which connects almost any graph.
pub const SUBSCRIPTION_COUNT: usize = 2;
/// A heartbeat extends the lease to at most this time from now. A node without a document in this time is idle.
pub const MAX_LEASE: Duration = Duration::from_secs(300);
/// Trade has ended after this many mean intervals without a notice, which one random interval in a million exceeds. An
/// idle check needs this many idle nodes for each unit of the planner's step.
pub const QUIET_SAMPLE_COUNT: u32 = 14;
/// An idle check passes this many active firms. In a huge network, only those with this many links let it pass.
pub const MAX_ACTIVE_FIRM_COUNT: u32 = 4;
pub const MIN_HUB_LINK_COUNT: usize = 64;
/// The interval of batches while trade continues. A small network takes a quarter of it.
pub const BATCH_PERIOD: Duration = Duration::from_secs(2000);
/// The shortest such interval, which applies if this share of the invoices is near its limits.
pub const MIN_BATCH_PERIOD: Duration = Duration::from_secs(60);
pub const NEAR_LIMIT_SHARE: f64 = 0.1;
/// Only a loop above a trustline's available credit divided by this is lifted early because of the limit.
pub const CREDIT_DIVISOR: i64 = 4;
/// A flush follows at most this many payables.
pub const FLUSH_LINK_BUDGET: u8 = 128;
/// A flush waits until the lease is this old, because the batch of a shorter one frees the credit with a better plan.
pub const MIN_FLUSH_LEASE_AGE: Duration = Duration::from_secs(5);
/// A node waits this long for a link that has debt and is down.
pub const ABSENCE_WAIT: Duration = Duration::from_secs(120);
/// A link flaps after this many outages between which it was up for less than this time, which is about as long as
/// a restarted node holds its excess.
pub const MIN_FLAP_COUNT: u32 = 4;
pub const FLAP_INTERVAL: Duration = Duration::from_secs(12);
/// A series of flooded waits ends after this time, which lets a link return late in its wait and be planned.
pub const MAX_FLOODED_WAIT: Duration = Duration::from_secs(150);
/// That limit after a burst or a backlog in a network of under about 300 firms.
pub const MAX_FINE_STEP_WAIT: Duration = Duration::from_secs(330);
/// A flooded wait assumes that a push or an absent debt lies on a loop of this many edges, or of the age of older excess.
pub const WAIT_HOP_COUNT: u16 = 256;
/// A peer that has not answered a request after this time withholds its answer. The connection of a silent one fails sooner.
pub const ACK_TIMEOUT: Duration = Duration::from_secs(12);
/// A flooded wait lasts for this many round trips of each link whose answer it awaits.
pub const WAIT_ROUND_TRIP_COUNT: u32 = 4;
