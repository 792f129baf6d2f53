//! The failures that a simulation can inject.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::{Head, KeyPolicy};

use super::Simulation;
use super::event::Input;
use super::host::Neighbour;

/// The time after which TCP keepalives end a connection on which no packet passes.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(60);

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
    /// It is killed, and restarts with the disk from this result of [`Simulation::take_backup`].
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

impl Simulation {
    /// Schedules `fault`. It must not start in the past.
    pub fn add_fault(&mut self, fault: Fault) {
        let (start, end) = (fault.start, fault.get_end());
        match fault.kind {
            FaultKind::Pause(firm) => self.schedule(firm, start, Input::Pause(fault.duration)),
            FaultKind::Sleep(firm) => {
                self.schedule(firm, start, Input::Pause(fault.duration));
                // The node finds these first when it wakes.
                (0..self.get_peers(firm).len() as u32).for_each(|slot| self.schedule(firm, start, Input::Reset(slot)));
            }
            FaultKind::Crash(firm, CrashKind::Shutdown) => self.schedule(firm, start, Input::Shutdown(fault.duration)),
            FaultKind::Freeze(firm) => self.schedule(firm, start, Input::Freeze(fault.duration)),
            FaultKind::Crash(firm, kind) => self.schedule(firm, start, Input::Crash(kind, fault.duration)),
            FaultKind::Duplicate(firm, backup) => self.add_duplicate(firm, backup, start..end),
            FaultKind::Partition(ref firms) => {
                for &firm in firms {
                    for peer in self.get_peers(firm).into_iter().filter(|peer| !firms.contains(peer)) {
                        self.block_packets(firm, peer, &fault);
                        self.block_packets(peer, firm, &fault);
                    }
                }
            }
            FaultKind::CutLink(first, second) => {
                self.block_packets(first, second, &fault);
                self.block_packets(second, first, &fault);
            }
            FaultKind::CutOneWay(sender, receiver) => self.block_packets(sender, receiver, &fault),
            FaultKind::ResetConnection(firm, peer) => {
                self.schedule(firm, start, Input::Reset(self.get_slot(firm, peer)));
            }
            FaultKind::BlockKey(firm, peer) => {
                let slot = self.get_slot(firm, peer) as usize;
                let Neighbour { trustline, key, .. } = self.scheduler.get_host(firm).neighbours[slot];
                for (time, blocked_key) in [(start, Some(key)), (end, None)] {
                    let policy = KeyPolicy { approved_key: None, blocked_key };
                    self.schedule(firm, time, Input::SetKeyPolicy(trustline, Box::new(policy)));
                }
            }
            FaultKind::LyingHolder(firm, lie) => {
                self.schedule(firm, start, Input::SetLie(Some(lie)));
                self.schedule(firm, end, Input::SetLie(None));
                (0..self.get_peers(firm).len() as u32).for_each(|slot| self.schedule(firm, end, Input::Reset(slot)));
            }
            FaultKind::SlowDisk(firm, sync_time) => {
                self.schedule(firm, start, Input::SetSyncTime(sync_time));
                self.schedule(firm, end, Input::SetSyncTime(self.options.sync_time));
            }
            FaultKind::WrongClock(firm, error) => {
                self.schedule(firm, start, Input::StepWallClock(error));
                self.schedule(firm, end, Input::StepWallClock(-error));
            }
            FaultKind::ClockStep(firm, step) => self.schedule(firm, start, Input::StepWallClock(step)),
        }
        if let Some(firm) = fault.kind.get_stopped_firm() {
            self.get_peers(firm).into_iter().for_each(|peer| self.add_absence(peer, firm, &fault));
        }
        self.faults.push(fault);
    }

    /// Copies the disk of `firm`, and returns the index of the copy for [`CrashKind::OldDisk`].
    pub fn take_backup(&mut self, firm: u32) -> usize {
        self.scheduler.update_host(firm, |host| {
            host.backups.push(host.disk.lock().clone());
            host.backups.len() - 1
        })
    }

    /// Declares that the next lost disks of both `firms` may take entries of their trustline with them. The checker then
    /// forgets the heads and answers of that time, and each client opens its side again if the log lacks that.
    pub fn allow_lost_entries(&mut self, [first, second]: [u32; 2]) {
        for (firm, peer) in [(first, second), (second, first)] {
            let slot = self.get_slot(firm, peer) as usize;
            self.scheduler.update_host(firm, |host| host.neighbours[slot].may_lose_entries = true);
        }
    }

    /// Returns whether [`Simulation::allow_lost_entries`] was called for `firm` and `peer`.
    pub fn may_lack_entries(&self, firm: u32, peer: u32) -> bool {
        let neighbour = self.get_neighbour(firm, peer);
        neighbour.may_lose_entries || neighbour.head_before_loss.is_some()
    }

    /// Returns the longest head that `firm` had shown for `peer` before the loss of [`Simulation::allow_lost_entries`].
    pub fn get_head_before_loss(&self, firm: u32, peer: u32) -> Option<Head> {
        self.get_neighbour(firm, peer).head_before_loss
    }

    /// Makes `firm` unblock `peer` now, and records the block as a fault since `start`.
    pub fn extend_block(&mut self, firm: u32, peer: u32, start: Time) {
        self.set_key_policy(firm, self.get_neighbour(firm, peer).trustline, KeyPolicy::default());
        self.faults.push(Fault { start, duration: self.now - start, kind: FaultKind::BlockKey(firm, peer) });
    }

    /// Returns every fault that was added.
    pub fn get_faults(&self) -> &[Fault] {
        &self.faults
    }

    fn add_duplicate(&mut self, firm: u32, backup: usize, period: Range<Time>) {
        let (key, neighbours, disk) = self.scheduler.update_host(firm, |host| {
            host.duplicate_end = period.end;
            (host.key, host.neighbours.iter().map(Neighbour::copy_disconnected).collect(), host.backups[backup].clone())
        });
        self.scheduler.update_host(self.firm_count, |host| host.install_duplicate(key, neighbours, disk));
        self.schedule(self.firm_count, period.start, Input::Restart);
        self.schedule(self.firm_count, period.end, Input::Crash(CrashKind::Kill, Duration::ZERO));
    }

    fn block_packets(&mut self, sender: u32, receiver: u32, fault: &Fault) {
        let slot = self.get_slot(receiver, sender) as usize;
        self.scheduler.update_host(receiver, |host| host.neighbours[slot].outages.push(fault.start..fault.get_end()));
        self.add_absence(sender, receiver, fault);
        self.add_absence(receiver, sender, fault);
    }

    /// Notes that `firm` cannot reach `peer` during `fault`.
    fn add_absence(&mut self, firm: u32, peer: u32, fault: &Fault) {
        let (slot, period) = (self.get_slot(firm, peer), fault.start..fault.get_end());
        let has_duplicate = self.scheduler.get_host(self.firm_count).key == self.scheduler.get_host(firm).key;
        for index in std::iter::once(firm).chain(has_duplicate.then_some(self.firm_count)) {
            self.scheduler.update_host(index, |host| host.neighbours[slot as usize].absences.push(period.clone()));
        }
        // The kernel answers the keepalives of a paused process.
        if fault.duration > KEEPALIVE_TIMEOUT && !matches!(fault.kind, FaultKind::Pause(_)) {
            self.schedule(firm, fault.start + KEEPALIVE_TIMEOUT, Input::Reset(slot));
        }
    }
}
