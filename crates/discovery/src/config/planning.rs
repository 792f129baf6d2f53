//! The constants of the planner and of the wait before lifts. `journal/planner-rules.md` has what each rule gains.

use std::time::Duration;

use sinbrook_ledger::MAX_HOP_COUNT;

// Levels.

/// The value of planning one unit on one edge, in levels.
pub const EDGE_GAIN: i64 = 20;
/// The step of a large network. A quarter of [`EDGE_GAIN`] loses about 0.2% of the optimum, and a half loses 1%.
pub const MAX_STEP: i64 = 5;
/// A neighbour's view of a level can lag by its slack divided by this, and by all but that share while it rises too.
pub const SLACK_DIVISOR: i64 = 4;
/// Excess of this age sets a target. A neighbour may also return this many pushes without rising.
pub const TARGET_AGE: u16 = 16;
/// The target rises with the age of the excess, up to this many steps above the node.
pub const MAX_TARGET_STEP_COUNT: u16 = 256;
/// Excess with the highest target makes a node adopt a neighbour's level that is this far above its own. The longest loop
/// has this gap at its bottleneck.
pub const MAX_LEVEL_GAP: i64 = MAX_HOP_COUNT as i64 * (EDGE_GAIN + MAX_STEP);
/// A node with such excess must first have risen by that gap divided by this. Honest excess has raised it further.
pub const OWN_RISE_DIVISOR: i64 = 8;
/// A debtor that is further above a node gets excess back once the node has risen by its rise in this batch, divided by the
/// second number, since that debtor's last push.
pub const MAX_TRUSTED_GAP: i64 = 50 * EDGE_GAIN;
pub const TRUST_DIVISOR: i64 = 4;
/// A peer's levels are false after this many returns from out of reach, during which the node rises by the second number
/// while the distance changes by at most the third.
pub const MAX_DISTANT_RETURN_COUNT: u16 = 5;
pub const MAX_COMMON_RISE: i64 = 50 * EDGE_GAIN;
pub const MAX_GAP_CHANGE: u64 = 5 * EDGE_GAIN as u64;
/// The same after this many returns without a rise from below the node. Crossing messages cause a few.
pub const MAX_LOW_RETURN_COUNT: u16 = 32;
/// After a burst or steady trade, an edge is planned as with a step of 1 if the whole plan is at most this many times as large,
/// and younger than this.
pub const MAX_EXACT_EDGE_COUNT: f64 = 32.0;
pub const MAX_EXACT_PLANNING_TIME: Duration = Duration::from_secs(20);
/// Excess of this age stops if it is negligible.
pub const MIN_STOP_AGE: u16 = 64;
/// Excess is negligible at a node whose plan and recent lifts are this many times as large for each level.
pub const STOP_RATIO: i128 = 4;
/// Excess that was pushed this often stays where it is. The limit falls in proportion to the step.
pub const MAX_AGE: u16 = 32_768;
/// In a small network, excess of this age is pushed with this pause.
pub const STALLED_AGE: u16 = 512;
pub const STALLED_PAUSE: Duration = Duration::from_millis(25);

// Components and restarts.

/// A graph is deep if its first plan raises a node to this level before it converges.
pub const DEEP_LEVEL: i64 = 15 * EDGE_GAIN;
/// One in this many nodes draws a bit of the reach, and each doubling of the reached nodes adds this many bits.
pub const REACH_RESOLUTION: f64 = 16.0;
/// A starting node moves no excess for this time after each link, unless all links are up.
pub const LINK_UP_DELAY: Duration = Duration::from_millis(500);
/// A starting node waits at most this long for its links and its restored plan before it moves excess.
pub const RESTART_WAIT: Duration = Duration::from_secs(10);
/// A series of lifts ends after this time without one.
pub const LIFT_SERIES_HOPS: u32 = 4096;

// The wait before lifts.

/// A push renews the wait, at each of its ends, with a probability of its share of the whole plan times a weight,
/// which grows with the level up to this, or up to the age of older excess.
pub const MAX_PUSH_WEIGHT: i64 = 80;
/// A node of a large network passes a renewal to this many random neighbours. Each wait also leaves time for this many
/// renewals, so a node can miss some.
pub const RENEWAL_REDUNDANCY: u32 = 3;
/// A renewal lasts for this time, and at least for the planning time so far divided by this.
pub const CONVERGENCE_HOPS: u32 = 24;
pub const CONVERGENCE_DIVISOR: u32 = 5;
/// A renewal that replaces a flooded wait skips this many numbers, because the receiver's can be ahead of the sender's.
pub const LEGACY_RENEWAL_INCREASE: u64 = 32;
/// For this many least durations of a renewal after the wait has ended, a push renews it with its usual probability divided by
/// the second number.
pub const PROVISIONAL_DURATION_COUNT: u32 = 32;
pub const RECLOSING_DIVISOR: f64 = 4.0;
/// Each unit by which the step is finer adds at least this time, which covers the spread of a batch.
pub const SMALL_NETWORK_WAIT: Duration = Duration::from_millis(150);
/// Lifts start after this time of planning, which leaves them five sixths of the promised 600 s.
pub const MAX_PLANNING_TIME: Duration = Duration::from_secs(100);
/// The longest time for which any wait delays lifts.
pub const MAX_WAIT: Duration = Duration::from_secs(400);
/// A hub sends the rest in later rounds, by when several of its rises have merged.
pub const MAX_MESSAGES_PER_ROUND: u32 = 256;
/// The pause for each message of a round: twice its CPU time, which leaves a hub half of its core.
pub const PAUSE_PER_MESSAGE: Duration = Duration::from_micros(60);
