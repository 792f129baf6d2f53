//! The *export date* of an entry: the day under which an accounting export has it.
//!
//! That is the booking date, unless the entry arrived after its day was exported, because it was in flight or a clock
//! was wrong. No node can rule that out. So an export *closes* its period at the length that each log has, and a later
//! entry of that period gets the date that follows the period. A closing is permanent, so it needs a period that has
//! ended, and a current log: the entries that return to an old disk are not late. Until the peer has confirmed the log,
//! the closing is *unconfirmed*, and the proof of a rollback removes it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::TrustlineState;
use sinbrook_protocol::{Date, LinkId, Time, TrustlineId};

use super::notices::get_first_provisional_date;
use super::period::get_day_end;
use super::{LedgerReader, LinkStatus, Period, ReportError, Snapshot, Trustline};

/// Exported days of one trustline.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Closing {
    first_date: Date,
    last_date: Date,
    /// The length of the log at the export.
    entry_count: u64,
    /// The trustline had not caught up, so the whole data directory may have been an old one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unconfirmed: bool,
}

/// The closings of one trustline, ordered by `first_date`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrustlineClosings(Vec<Closing>);

/// The periods that accounting exports have closed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closings {
    trustlines: BTreeMap<TrustlineId, TrustlineClosings>,
    /// The periods that were closed for all firms, at length 0. A trustline that is opened later starts with them.
    #[serde(default)]
    initial: TrustlineClosings,
}

/// What an export covers.
pub struct ExportScope<'a> {
    /// The trustline, unless it covers all.
    pub link: Option<LinkId>,
    /// Its export dates.
    pub period: Period,
    /// The status of each link before the snapshot, indexed by link.
    pub statuses: &'a [LinkStatus],
    /// The wall clock.
    pub now: Time,
}

impl TrustlineClosings {
    /// Returns the export date of entry `sequence`, which has `booking_date`. It never decreases along a log.
    pub fn get_export_date(&self, sequence: u64, booking_date: Date) -> Date {
        self.0.iter().fold(booking_date, |date, closing| {
            let is_late = sequence > closing.entry_count && (closing.first_date..=closing.last_date).contains(&date);
            if is_late { Date(closing.last_date.0 + 1) } else { date }
        })
    }

    /// Returns `booked_at` of entry `sequence`, or the end of its export date if that is a later day.
    pub(super) fn get_export_time(&self, sequence: u64, booked_at: Time) -> Time {
        let date = self.get_export_date(sequence, booked_at.get_date());
        if date == booked_at.get_date() { booked_at } else { get_day_end(date) }
    }

    /// Returns the lengths of the log after which entries can be late.
    pub(super) fn list_entry_counts(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|closing| closing.entry_count)
    }

    fn get_last_date(&self) -> Option<Date> {
        self.0.iter().map(|closing| closing.last_date).max()
    }

    /// Adds `closing`, and merges those of adjacent days at the same length of the log.
    fn insert_closing(&mut self, closing: Closing) {
        self.0.push(closing);
        self.0.sort_by_key(|closing| closing.first_date);
        self.0.dedup_by(|next, previous| {
            let is_continuation = (next.entry_count, next.is_unconfirmed)
                == (previous.entry_count, previous.is_unconfirmed)
                && next.first_date.0 <= previous.last_date.0 + 1;
            previous.last_date =
                if is_continuation { next.last_date.max(previous.last_date) } else { previous.last_date };
            is_continuation
        });
    }

    /// Removes the closings that no entry of `trustline` can be late for, because the next one has a later date.
    fn remove_obsolete_closings(
        &mut self,
        trustline: &Trustline,
        ledger: &dyn LedgerReader,
    ) -> Result<(), ReportError> {
        let mut kept = Vec::new();
        for &closing in &self.0 {
            let sequence = closing.entry_count + 1;
            let next_entry = match sequence <= trustline.record.state.head.entry_count {
                true => ledger.read_entry_ranges(vec![(trustline.link, sequence..=sequence)])?.pop(),
                false => None,
            };
            let is_needed = next_entry.is_none_or(|stored| stored.entry.booked_at.get_date() <= closing.last_date);
            kept.extend(is_needed.then_some(closing));
        }
        self.0 = kept;
        Ok(())
    }
}

impl Trustline {
    /// Returns whether an export can close a period at the current length of the log, which has `status`.
    pub(super) fn can_close_period(&self, status: &LinkStatus) -> bool {
        let entry_count = self.record.state.head.entry_count;
        status.has_caught_up
            || (status.has_known_entries
                && status.has_rollback_proofs
                && self.export_closings.list_entry_counts().all(|closed_count| closed_count <= entry_count))
    }
}

impl Snapshot {
    /// Gives each trustline the closings of the accounting exports, which tell an import where a set-off was exported.
    pub fn set_export_closings(&mut self, closings: &Closings) {
        for trustline in &mut self.trustlines {
            trustline.export_closings.clone_from(closings.get_trustline(trustline.id));
        }
    }
}

impl Closings {
    /// Returns the closings of trustline `id`.
    pub fn get_trustline(&self, id: TrustlineId) -> &TrustlineClosings {
        static NO_CLOSINGS: TrustlineClosings = TrustlineClosings(Vec::new());
        self.trustlines.get(&id).unwrap_or(&NO_CLOSINGS)
    }

    /// Returns whether no export is recorded.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Takes the closings of each trustline from `backup` if they reach a later day. Either may be the newer one.
    pub fn merge_backup(&mut self, backup: Self) {
        let keep_later = |own: &mut TrustlineClosings, other: TrustlineClosings| {
            if other.get_last_date() > own.get_last_date() {
                *own = other;
            }
        };
        keep_later(&mut self.initial, backup.initial);
        backup.trustlines.into_iter().for_each(|(id, other)| keep_later(self.trustlines.entry(id).or_default(), other));
    }

    /// Returns whether trustline `id` has a closing that the proof of a rollback would remove.
    pub fn has_unconfirmed_closing(&self, id: TrustlineId) -> bool {
        self.get_trustline(id).0.iter().any(|closing| closing.is_unconfirmed)
    }

    /// Records that trustline `id` has caught up without the proof of a rollback.
    pub fn confirm_closings(&mut self, id: TrustlineId) {
        let closings = self.trustlines.get_mut(&id).into_iter().flat_map(|closings| &mut closings.0);
        closings.for_each(|closing| closing.is_unconfirmed = false);
    }

    /// Removes the closings that may have been made after a rollback, which a peer has now proved.
    pub fn remove_unconfirmed_closings(&mut self) {
        self.trustlines.values_mut().for_each(|closings| closings.0.retain(|closing| !closing.is_unconfirmed));
    }

    /// Returns whether trustline `id`, which no export has covered, has a `state` that is dated in a closed period or before.
    pub fn is_backdated(&self, id: TrustlineId, state: &TrustlineState) -> bool {
        state.head.entry_count > 0
            && Some(state.booked_at.get_date()) <= self.initial.get_last_date()
            && !self.trustlines.contains_key(&id)
    }

    /// Closes the earlier periods on trustline `id`, unless an export has covered it. It must [be new](LinkStatus::is_new):
    /// one that returns after a restore has entries that were exported.
    pub fn add_new_trustline(&mut self, id: TrustlineId) {
        self.trustlines.entry(id).or_insert_with(|| self.initial.clone());
    }

    /// Prepares an export of `scope` from `snapshot`.
    pub fn prepare_export(&mut self, snapshot: &Snapshot, scope: &ExportScope) {
        self.remove_future_closings(scope);
        for (trustline, status) in snapshot.trustlines.iter().zip(scope.statuses) {
            if status.is_new && self.is_backdated(trustline.id, &trustline.record.state) {
                self.add_new_trustline(trustline.id);
            }
        }
    }

    /// Removes the closings that overlap the period of `scope` and have not ended. A clock that was ahead made them.
    fn remove_future_closings(&mut self, scope: &ExportScope) {
        let ([first_date, last_date], open_date) = (scope.period.get_dates(), get_first_provisional_date(scope.now));
        for closings in self.trustlines.values_mut().chain([&mut self.initial]) {
            closings
                .0
                .retain(|closing| closing.last_date < first_date.max(open_date) || closing.first_date > last_date);
        }
    }

    /// Records an export of `snapshot`, if its period has ended, on each trustline whose log is current.
    /// This changes the export date of no entry of `snapshot`.
    pub fn close_period(
        &mut self,
        snapshot: &Snapshot,
        ledger: &dyn LedgerReader,
        scope: &ExportScope,
    ) -> Result<(), ReportError> {
        let [first_date, last_date] = scope.period.get_dates();
        if last_date >= get_first_provisional_date(scope.now) {
            return Ok(());
        }
        if scope.link.is_none() {
            self.initial.insert_closing(Closing { first_date, last_date, entry_count: 0, is_unconfirmed: false });
            // The export has the entries of these, so they must not get that closing later.
            let covered = snapshot.trustlines.iter().filter(|trustline| trustline.record.state.head.entry_count > 0);
            covered.for_each(|trustline| _ = self.trustlines.entry(trustline.id).or_default());
        }
        for (trustline, status) in snapshot.trustlines.iter().zip(scope.statuses) {
            if trustline.can_close_period(status) && scope.link.is_none_or(|link| link == trustline.link) {
                if status.has_caught_up {
                    self.confirm_closings(trustline.id);
                }
                let (closings, state) = (self.trustlines.entry(trustline.id).or_default(), &trustline.record.state);
                let (entry_count, is_unconfirmed) = (state.head.entry_count, !status.has_caught_up);
                closings.remove_obsolete_closings(trustline, ledger)?;
                // Booking dates never decrease, so a log with a later entry gets no late one.
                if state.booked_at.get_date() <= last_date {
                    closings.insert_closing(Closing { first_date, last_date, entry_count, is_unconfirmed });
                }
            }
        }
        Ok(())
    }
}
