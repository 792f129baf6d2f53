//! The failures that a simulation can inject.

use std::collections::BTreeSet;
use std::time::Duration;

use sinbrook_protocol::Time;

/// A failure from `start` until `start + duration`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// When it begins, on the true clock.
    pub start: Time,
    /// How long it lasts.
    pub duration: Duration,
    /// What fails.
    pub kind: FaultKind,
}

/// What fails. Numbers are the indexes of firms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// The process stops, while its clock and its connections go on.
    Pause(u32),
    /// The machine is suspended, as a closed laptop is. Its clock goes on, and what peers send meanwhile is lost.
    Sleep(u32),
    /// The whole machine stops with its clocks, as a paused virtual machine does, so the node cannot see the gap.
    Freeze(u32),
    /// The process ends, and starts again when the fault ends.
    Crash(u32, CrashKind),
    /// A second process with the firm's key and this backup runs on another machine, until it is refused or killed at the
    /// end of the fault. If the original is refused instead, it starts again then. A simulation can have one such fault.
    Duplicate(u32, usize),
    /// No packet passes between these firms and the others. Connections that outlast it deliver their frames late.
    Partition(BTreeSet<u32>),
    /// No packet passes between the two firms.
    CutLink(u32, u32),
    /// No packet passes from the first firm to the second.
    CutOneWay(u32, u32),
    /// The connection between the two firms breaks, and they dial again at once.
    ResetConnection(u32, u32),
    /// The first firm blocks the key of the second, and unblocks it when the fault ends.
    BlockKey(u32, u32),
    /// The firm lies to the owners of the recovery records that it holds. Its connections break when the fault ends.
    LyingHolder(u32, Lie),
    /// Each sync takes this long.
    SlowDisk(u32, Duration),
    /// The wall clock steps by this many microseconds. The protocol clock follows at the next restart.
    ClockStep(u32, i64),
    /// The wall clock steps by this many microseconds, and is corrected when the fault ends.
    WrongClock(u32, i64),
}

/// How a holder answers an owner who asks for its recovery record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// It says that it stores nothing.
    DeniesRecord,
    /// It never answers a fetch.
    WithholdsSegments,
    /// It changes every segment but the first of an answer.
    AltersSegments,
    /// It returns its first segment without end.
    RepeatsSegment,
    /// It returns only the first half of each answer.
    OmitsSegments,
}

impl Lie {
    /// All lies.
    pub const ALL: [Self; 5] =
        [Self::DeniesRecord, Self::WithholdsSegments, Self::AltersSegments, Self::RepeatsSegment, Self::OmitsSegments];
}

/// How a process ends. A write that is in flight is lost or complete, at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// It gets SIGTERM, and exits once it has drained its lifts. If that outlasts the fault, it restarts at once.
    Shutdown,
    /// Its connections close.
    Kill,
    /// Its connections stay open at the peers until they time out.
    PowerLoss,
    /// It is killed, and restarts with the disk from this result of `Simulation::take_backup`.
    OldDisk(usize),
    /// It is killed, and restarts with only its key, or at random also its list of peers.
    EmptyDisk,
}

impl Fault {
    /// Returns when the fault ends.
    pub fn get_end(&self) -> Time {
        self.start + self.duration
    }
}

impl FaultKind {
    /// Returns the firm whose process does not run during this fault.
    pub fn get_stopped_firm(&self) -> Option<u32> {
        match *self {
            Self::Pause(firm) | Self::Sleep(firm) | Self::Freeze(firm) | Self::Crash(firm, _) => Some(firm),
            _ => None,
        }
    }

    /// Returns the firm whose disk may lack entries after this fault that its peers count on it having.
    pub fn get_rolled_back_firm(&self) -> Option<u32> {
        match *self {
            Self::Crash(firm, kind) if kind.loses_disk() => Some(firm),
            Self::Duplicate(firm, _) => Some(firm),
            _ => None,
        }
    }
}

impl CrashKind {
    /// Returns whether synced writes are lost.
    pub fn loses_disk(self) -> bool {
        matches!(self, Self::OldDisk(_) | Self::EmptyDisk)
    }
}
