//! The constants of congestion control. `journal/walk-population.md` has what those of walks gain.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The time of a hop on a link without delay.
pub const MIN_LINK_DELAY: Duration = Duration::from_millis(2);
/// The longest round trip or computing time that counts.
pub const MAX_SAMPLE: Duration = Duration::from_millis(2000);
/// The time constant with which the measured delays decay while the node is idle.
pub const DELAY_MEMORY: Duration = Duration::from_millis(1000);
/// The least weight of one wakeup in the mean queueing delay.
pub const SAMPLE_WEIGHT: f64 = 0.25;
/// Work waits [`PACING_GAIN`] times the mean queueing delay above this.
pub const IDLE_QUEUEING_DELAY: Duration = Duration::from_millis(1);
pub const PACING_GAIN: u32 = 6;
/// The longest queueing delay that counts. A node on a busy host assumes it when clearing is switched on.
pub const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(80);
/// A walk ends after this mean time in queues, plus one hop for each of its depth. The disk's delay counts with this divisor.
pub const WALK_QUEUEING_HOPS: u32 = 16;
pub const DISK_DELAY_DIVISOR: u32 = 4;
/// Each thread that waits for one core counts as this delay.
pub const SHED_DELAY_PER_THREAD: Duration = Duration::from_millis(1);
/// A round waits again while a queue is longer than this. The limit grows with each deferral.
pub const ADMISSION_DELAY: Duration = Duration::from_millis(8);
/// A round sends at most this many frames, so that a hub handles its input between them.
pub const MAX_BURST_FRAMES: u32 = 64;
/// The computing time of the walks and reports that a node may pass on at once.
pub const BURST_INTERVAL: Duration = Duration::from_millis(8);
/// The node's computing time per received frame is the mean of this many frames, and counts up to this.
pub const FRAME_TIME_SAMPLE_COUNT: u32 = 1024;
pub const MAX_FRAME_TIME: Duration = Duration::from_millis(1);
/// A node pauses for that time after each report, and for a multiple in this range after each hop of a walk. That covers the
/// walk's lift, and leaves the rest of this share of the node's time for invoices.
pub const WALK_PAUSE_FRAMES: RangeInclusive<u32> = 2..=12;
pub const TARGET_BUSY_SHARE: f64 = 0.9;
