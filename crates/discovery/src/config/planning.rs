//! The constants of the planner. `journal/planner-rules.md` has what each rule gains.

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
/// The same after this many returns at any levels, during which the node rises by the second number for each unit of its step.
/// A series of returns ends with a commit, or after this time without one.
pub const MAX_RETURN_COUNT: u16 = 32;
pub const MAX_RETURN_RISE: i64 = 150 * EDGE_GAIN;
pub const RETURN_MEMORY: Duration = Duration::from_secs(30);
/// In a batch, an edge is planned as with a step of 1 if the whole plan is at most this many times as large,
/// and younger than this.
pub const MAX_EXACT_EDGE_COUNT: f64 = 32.0;
pub const MAX_EXACT_PLANNING_TIME: Duration = Duration::from_secs(20);
/// On a link with a longer round trip than the first, a push that loses costs one more level for each further such time, up to
/// the node's rise in this batch divided by the third number.
pub const MAX_FAST_ROUND_TRIP: Duration = Duration::from_millis(100);
pub const ROUND_TRIP_PER_SURCHARGE: Duration = Duration::from_millis(4);
pub const SURCHARGE_DIVISOR: i64 = 24;
/// It also widens the gap of each edge. With a higher limit, a loop of 200 slow links rises for minutes.
pub const MAX_SURCHARGE: i64 = 2 * EDGE_GAIN;
/// For this time after a node has admitted its backlog, excess of this age stops if it is negligible.
pub const BACKLOG_DURATION: Duration = Duration::from_secs(120);
pub const MIN_STOP_AGE: u16 = 64;
/// Excess is negligible at a node whose plan and recent lifts are this many times as large for each level.
pub const STOP_RATIO: i128 = 4;
/// A deficit stops at this age, from which excess sets targets, or at the second if it is a small amount.
pub const MAX_PULL_AGE: u16 = 32;
pub const MAX_SMALL_PULL_AGE: u16 = 4;
/// The most by which a neighbour can fall in one batch.
pub const MAX_PEER_FALL: i64 = 20 * EDGE_GAIN;
/// A fall that omits a push of this many times the largest stopped excess forces it in the next batch, not only in a full one.
pub const MAX_OMITTED_PUSH_RATIO: i64 = 256;
/// While deficits pull, a node has no target for this time after an admission. Only the plan of a deep graph takes longer.
pub const LOCAL_PLANNING_TIME: Duration = Duration::from_secs(20);
/// Excess that was pushed this often stays where it is. The limit falls in proportion to the step.
pub const MAX_AGE: u16 = 32_768;
/// In a small network, excess of this age is pushed with this pause.
pub const STALLED_AGE: u16 = 512;
pub const STALLED_PAUSE: Duration = Duration::from_millis(25);
/// The longest pause after a round in a small network.
pub const MAX_SMALL_NETWORK_PAUSE: Duration = Duration::from_millis(150);
/// A hub sends the rest in later rounds, by when several of its rises have merged.
pub const MAX_MESSAGES_PER_ROUND: u32 = 256;
/// The pause for each message of a round: twice its CPU time, which leaves a hub half of its core.
pub const PAUSE_PER_MESSAGE: Duration = Duration::from_micros(60);

// Components and restarts.

/// A graph is deep if its first plan raises a node to this level within this time.
pub const DEEP_LEVEL: i64 = 15 * EDGE_GAIN;
pub const DEEP_LEVEL_HOPS: u32 = 100;
/// One in this many nodes draws a bit of the reach, and each doubling of the reached nodes adds this many bits.
pub const REACH_RESOLUTION: f64 = 16.0;
/// A reach has settled after this time without a new bit, plus a third of its age. Walks wait for that up to the second time.
pub const REACH_WAIT_HOPS: u32 = 24;
pub const MAX_REACH_WAIT: Duration = Duration::from_secs(100);
/// A node is *starting* for this time after its first link has come up.
pub const START_DURATION: Duration = Duration::from_secs(10);
/// A starting node moves no excess for this time after each link, unless all links are up.
pub const LINK_UP_DELAY: Duration = Duration::from_millis(500);
/// It adopts the level that its neighbours imply if one of them is this far above it. While deficits pull, only such a rise is
/// announced unasked.
pub const MIN_ADOPTED_GAP: i64 = 5 * EDGE_GAIN;
