//! A node's unfinished lifts, and which of them need evaluation or a write.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sinbrook_ledger::{LiftId, Time};

use super::{Lift, LiftRecord, Verdict};

/// How long an inactive lift with an aborted edge is kept. Its other edge usually never existed, but a trustline that
/// catches up later may show it as committed, which is a split to report.
const ABORTED_RECORD_LIFETIME: Duration = Duration::from_hours(30 * 24);

#[derive(Debug, Default)]
pub struct LiftTable {
    active: BTreeMap<LiftId, Box<Lift>>,
    /// Inherited lifts with one settled edge, whose other edge may be on a trustline that has not caught up.
    inactive: BTreeMap<LiftId, Box<Lift>>,
    changed: BTreeSet<LiftId>,
    /// Lifts whose record differs from the stored one, and whether there is a stored one.
    dirty: BTreeMap<LiftId, bool>,
    /// Timers: the reveal deadline of an undecided lift, or the sampling start of a committed one.
    deadlines: BTreeSet<(Time, LiftId)>,
    /// The lifts that need the monitor: undecided ones that are overdue or cancelled, and committed ones from the
    /// sampling start to the punctuality window.
    watched: BTreeSet<LiftId>,
}

impl LiftTable {
    pub fn restore_lift(&mut self, now: Time, lift_id: LiftId, record: LiftRecord) {
        let mut lift = Lift::new(now, record, true);
        lift.record.schedule.start = lift.record.schedule.start.min(now);
        lift.is_stored = true;
        self.changed.insert(lift_id);
        let is_recent = now - lift.record.schedule.start < ABORTED_RECORD_LIFETIME;
        if lift.has_open_edge() || lift.has_committed_edge() || is_recent {
            self.active.insert(lift_id, Box::new(lift));
        } else {
            self.dirty.insert(lift_id, true);
        }
    }

    pub fn get_active_count(&self) -> usize {
        self.active.len()
    }

    pub fn get(&self, lift_id: LiftId) -> Option<&Lift> {
        self.active.get(&lift_id).or_else(|| self.inactive.get(&lift_id)).map(Box::as_ref)
    }

    pub fn iter_active(&self) -> impl Iterator<Item = (LiftId, &Lift)> {
        self.active.iter().map(|(&lift_id, lift)| (lift_id, lift.as_ref()))
    }

    pub fn iter_watched(&self) -> impl Iterator<Item = &Lift> {
        self.watched.iter().filter_map(|&lift_id| self.get(lift_id))
    }

    pub fn insert(&mut self, lift_id: LiftId, lift: Lift) {
        self.active.insert(lift_id, Box::new(lift));
        self.changed.insert(lift_id);
    }

    /// Returns a lift for a change, after which it is evaluated.
    pub fn modify(&mut self, lift_id: LiftId) -> Option<&mut Lift> {
        self.active.extend(self.inactive.remove_entry(&lift_id));
        let lift = self.active.get_mut(&lift_id)?;
        self.changed.insert(lift_id);
        Some(lift)
    }

    /// Removes a changed lift to evaluate it. [`LiftTable::reinsert_lift`] or [`LiftTable::finish_lift`] must follow.
    pub fn pop_changed(&mut self) -> Option<(LiftId, Box<Lift>)> {
        while let Some(lift_id) = self.changed.pop_first() {
            if let Some(mut lift) = self.active.remove(&lift_id) {
                if let Some(deadline) = lift.scheduled_at.take() {
                    self.deadlines.remove(&(deadline, lift_id));
                }
                self.watched.remove(&lift_id);
                return Some((lift_id, lift));
            }
        }
        None
    }

    pub fn reinsert_lift(&mut self, now: Time, lift_id: LiftId, mut lift: Box<Lift>) {
        if std::mem::take(&mut lift.is_dirty) {
            self.dirty.insert(lift_id, lift.is_stored);
        }
        let (schedule, has_open_edge) = (&lift.record.schedule, lift.has_open_edge());
        let watch_start = match lift.record.verdict {
            None if has_open_edge => Some(lift.cancelled_at.map_or(schedule.get_reveal_deadline(), |_| now)),
            Some(Verdict::Commit(_)) if now < schedule.get_punctuality_start() => Some(schedule.get_sampling_start()),
            _ => None,
        };
        if !has_open_edge && watch_start.is_none() {
            self.inactive.insert(lift_id, lift);
            return;
        }
        lift.scheduled_at = watch_start.filter(|&start| now < start);
        if let Some(deadline) = lift.scheduled_at {
            self.deadlines.insert((deadline, lift_id));
        } else if watch_start.is_some() {
            self.watched.insert(lift_id);
        }
        self.active.insert(lift_id, lift);
    }

    pub fn finish_lift(&mut self, lift_id: LiftId, lift: &Lift) {
        self.dirty.insert(lift_id, lift.is_stored);
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn has_watched(&self) -> bool {
        !self.watched.is_empty()
    }

    /// Marks the watched lifts for evaluation.
    pub fn mark_watched_changed(&mut self) {
        self.changed.extend(&self.watched);
    }

    /// Marks the lifts that have become overdue for evaluation.
    pub fn mark_overdue_changed(&mut self, now: Time) {
        self.changed
            .extend(self.deadlines.iter().take_while(|(deadline, _)| *deadline <= now).map(|(_, lift_id)| lift_id));
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// Adds the changed records to the filling batch, so that they match the trustline records in it.
    pub fn write_records(&mut self, mut write_record: impl FnMut(LiftId, Option<Box<LiftRecord>>)) {
        while let Some((lift_id, is_stored)) = self.dirty.pop_first() {
            let lift = self.active.get_mut(&lift_id).or_else(|| self.inactive.get_mut(&lift_id));
            let record = lift.map(|lift| {
                lift.is_stored = true;
                Box::new(lift.record.clone())
            });
            if record.is_some() || is_stored {
                write_record(lift_id, record);
            }
        }
    }
}
