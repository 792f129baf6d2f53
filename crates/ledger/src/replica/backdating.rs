//! Keeps a clock that was wrong from maturing invoices early.
//!
//! The delay counts from an invoice's booking time, which follows the slower clock of the two ends. Once that clock is
//! corrected, the log's rule would mature the invoice early. So the sequencer records how far such invoices were
//! behind the later clock, and allows no set-off on the trustline while one of them is mature only by that error.
//! An invoice that reaches the follower late, after a sleep or an outage, gets such a record too.
//!
//! It allows none either while due dates would be compared with a booking date that neither clock has reached, or while
//! only the slower clock leaves a clearing window open.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::append::build_note;
use super::{Clocks, Replica};
use crate::{DocumentBody, Effects, Entry, LedgerEffect, Operation, Origin, Side, Time};

/// Clocks that differ by up to this count as equal.
const MAX_IGNORED_LAG: Duration = Duration::from_mins(15);
/// The oldest records are merged beyond this number, which can only lengthen a pause.
const MAX_RECORD_COUNT: usize = 16;
/// A note's number has this prefix, and the count of intervals on the later clock. So each interval gets one note.
const NOTE_PREFIX: &str = "note clock lag ";
const NOTE_INTERVAL_MICROSECONDS: i64 = 5 * 60 * 1_000_000;

/// Invoices that were booked while one end's clock was behind the other's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackdatedInvoices {
    /// The booking time of the first one.
    first_booked_at: Time,
    /// The later clock at the last one.
    last_issued_at: Time,
    /// The most that a booking time was behind that clock.
    lag: Duration,
}

impl BackdatedInvoices {
    fn merge_later(&mut self, later: Self) {
        (self.last_issued_at, self.lag) = (self.last_issued_at.max(later.last_issued_at), self.lag.max(later.lag));
    }
}

impl Replica {
    fn get_delay(&self) -> Duration {
        Duration::from_hours(self.get_latest_state().get_set_off_terms().delay_hours.into())
    }

    /// Records an invoice that the sequencer has appended at `booked_at`, if that is behind a clock. An entry without
    /// effect notes it too, so that the follower's copy of the log returns the record after the loss of a disk.
    pub(super) fn note_backdating(&mut self, booked_at: Time, clocks: Clocks, effects: &mut dyn Effects) {
        if clocks.later_time - booked_at <= MAX_IGNORED_LAG || self.get_delay().is_zero() {
            return;
        }
        self.record_backdating(booked_at, clocks.later_time);
        let number = format!("{NOTE_PREFIX}{}", clocks.later_time.0 / NOTE_INTERVAL_MICROSECONDS + 1);
        let note = build_note(number);
        let _interval_has_note = self.append_entry(self.build_entry(Origin::Sequencer, note, clocks), effects);
    }

    /// Records an invoice of the tail, booked at `booked_at`, that the follower has acknowledged now. Its delay counts from
    /// when both ends have it. The record of a lag between the clocks exists since its entry.
    pub(super) fn note_late_invoice(&mut self, booked_at: Time, clocks: Clocks) {
        if clocks.booking_time - booked_at > MAX_IGNORED_LAG && !self.get_delay().is_zero() {
            self.record_backdating(booked_at, clocks.later_time);
        }
    }

    /// Records the invoices that `entry` notes, if it is such a note. The sequencer has fetched it from the follower.
    pub(super) fn restore_backdating(&mut self, entry: &Entry) {
        if let (Origin::Sequencer, Operation::Document(document)) = (entry.origin, &entry.operation)
            && document.body == DocumentBody::Amend(Vec::new())
            && let Some(Ok(interval)) = document.number.strip_prefix(NOTE_PREFIX).map(str::parse::<i64>)
        {
            self.record_backdating(entry.booked_at, Time(interval.saturating_mul(NOTE_INTERVAL_MICROSECONDS)));
        }
    }

    fn record_backdating(&mut self, booked_at: Time, issued_at: Time) {
        let lag = issued_at - booked_at;
        let invoice = BackdatedInvoices { first_booked_at: booked_at, last_issued_at: issued_at, lag };
        let records = &mut self.record.backdated_invoices;
        match records.last_mut() {
            Some(last) if booked_at <= last.last_issued_at && lag + MAX_IGNORED_LAG >= last.lag => {
                last.merge_later(invoice)
            }
            _ => records.push(invoice),
        }
        if records.len() > MAX_RECORD_COUNT {
            let second = records.remove(1);
            records[0].merge_later(second);
        }
        self.is_dirty = true;
    }

    /// Starts or ends the pause of set-offs, and returns how long it still lasts.
    pub fn update_set_off_pause(&mut self, clocks: Clocks, effects: &mut dyn Effects) -> Option<Duration> {
        if self.side == Side::Follower || !self.is_synced() {
            return None;
        }
        let state = self.get_latest_state();
        let lead = state.booked_at.get_date().get_start() - clocks.later_time;
        let mut pause = Some(lead).filter(|lead| !lead.is_zero() && state.get_set_off_terms().after_due_date);
        let (delay, booking_time) = (self.get_delay(), clocks.booking_time.max(self.get_latest_state().booked_at));
        let expiry_time = state.get_expiry_time().filter(|time| booking_time < *time && *time <= clocks.later_time);
        pause = pause.max(expiry_time.map(|time| time - booking_time));
        let mut records = self.record.backdated_invoices.clone();
        records.retain_mut(|record| {
            // While the lag lasts, booking times advance at the right rate.
            if (clocks.later_time - booking_time) + MAX_IGNORED_LAG >= record.lag {
                return booking_time < record.last_issued_at + delay;
            }
            // The later clock may have been the wrong one.
            record.last_issued_at = record.last_issued_at.min(clocks.later_time);
            let remaining_time = (record.last_issued_at + delay) - clocks.later_time;
            if !remaining_time.is_zero() && booking_time >= record.first_booked_at + delay {
                pause = pause.max(Some(remaining_time));
            }
            !remaining_time.is_zero()
        });
        self.is_dirty |= records != self.record.backdated_invoices;
        self.record.backdated_invoices = records;
        if std::mem::replace(&mut self.is_set_off_paused, pause.is_some()) != pause.is_some() {
            effects.emit(LedgerEffect::HoldsChanged(self.connection.link));
        }
        pause
    }
}
