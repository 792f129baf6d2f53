//! Turns each [`Fault`] into the inputs of hosts.

use std::ops::Range;
use std::time::Duration;

use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::{Head, KeyPolicy};

use super::Simulation;
use super::event::Input;
use super::fault::{CrashKind, Fault, FaultKind};
use super::host::Neighbour;

/// The time after which TCP keepalives end a connection on which no packet passes.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(60);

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
