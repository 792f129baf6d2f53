//! The *export date* of an entry: the day under which an accounting export or a journal has it.
//!
//! That is the booking date, unless the entry arrived after its day was exported, because it was in flight or a clock
//! was wrong. No node can rule that out. So an export *closes* its period at the length that each log has, and a later
//! entry of that period gets the date that follows the period.

use std::collections::BTreeMap;

use rusqlite::functions::{Context, FunctionFlags};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Date, LinkId, Time, TrustlineId};

use super::database::EntryId;
use super::notices::get_first_provisional_date;
use super::period::get_day_end;
use super::{LedgerReader, Period, ReportError, Snapshot, Trustline};

/// Exported days of one trustline.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Closing {
    first_date: Date,
    last_date: Date,
    /// The length of the log at the export.
    entry_count: u64,
    /// The days had not ended. An export of any of them replaces this one, until one continues after them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_provisional: bool,
}

/// The closings of one trustline, ordered by `first_date`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrustlineClosings(Vec<Closing>);

/// The closed periods of one series of files: the accounting exports, or the journals.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closings {
    trustlines: BTreeMap<TrustlineId, TrustlineClosings>,
    /// Those of a trustline that is opened after the exports.
    new_trustline: TrustlineClosings,
}

/// What an export covers.
pub struct ExportScope<'a> {
    /// The trustline, unless it covers all.
    pub link: Option<LinkId>,
    /// Its export dates.
    pub period: Period,
    /// The links whose log may be that of an old disk. An earlier run may have exported the entries that they lack.
    pub outdated_links: &'a [LinkId],
    /// For the same reason, the node may lack whole trustlines.
    pub is_recovering: bool,
    /// The user has asked for the present state of days that have not ended, and books their later entries otherwise.
    pub is_preview: bool,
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

    /// Closes the period of `scope` in a log of `entry_count` entries, whose next one cannot precede `booking_date`.
    fn close_period(&mut self, scope: &ExportScope, entry_count: u64, booking_date: Date) {
        let ([first_date, last_date], today) = (scope.period.get_dates(), scope.now.get_date());
        let open_date = get_first_provisional_date(scope.now);
        self.0.retain_mut(|closing| {
            closing.is_provisional &= closing.last_date.0 + 1 != first_date.0;
            // A clock that was ahead may have closed days that have not ended.
            let is_replaceable = closing.is_provisional || closing.last_date >= open_date;
            !is_replaceable || closing.last_date < first_date || closing.first_date > last_date
        });
        let ended_days =
            Closing { first_date, last_date: last_date.min(Date(open_date.0 - 1)), entry_count, is_provisional: false };
        let (first_date, last_date) = (first_date.max(open_date), last_date.min(today));
        let open_days = Closing { first_date, last_date, entry_count, is_provisional: true };
        // A period that ends on a future day is plainly incomplete, and will be exported again.
        let ends_today = !scope.is_preview && scope.period.to.is_none_or(|_| scope.period.get_dates()[1] <= today);
        let closings = [ended_days].into_iter().chain(ends_today.then_some(open_days));
        self.0.extend(closings.filter(|closing| closing.first_date.max(booking_date) <= closing.last_date));
        self.0.sort_by_key(|closing| closing.first_date);
        self.0.dedup_by(|next, previous| {
            let is_continuation = (next.entry_count, next.is_provisional)
                == (previous.entry_count, previous.is_provisional)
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
        self.trustlines.get(&id).unwrap_or(&self.new_trustline)
    }

    /// Returns whether no export is recorded.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Takes the closings of each trustline from `backup` if they reach a later day. Either may be the newer one.
    pub fn merge_backup(&mut self, backup: Self) {
        let keep_later = |own: &mut TrustlineClosings, other: TrustlineClosings| {
            let get_end = |closings: &TrustlineClosings| closings.0.iter().map(|closing| closing.last_date).max();
            if get_end(&other) > get_end(own) {
                *own = other;
            }
        };
        backup.trustlines.into_iter().for_each(|(id, other)| keep_later(self.trustlines.entry(id).or_default(), other));
        keep_later(&mut self.new_trustline, backup.new_trustline);
    }

    /// Records an export of `snapshot`. The caller writes it with the result, and saves that before it sends the file.
    pub fn close_period(
        &mut self,
        snapshot: &Snapshot,
        ledger: &dyn LedgerReader,
        scope: &ExportScope,
    ) -> Result<(), ReportError> {
        let is_covered = |trustline: &&Trustline| scope.link.is_none_or(|link| link == trustline.link);
        for trustline in snapshot.trustlines.iter().filter(is_covered) {
            let closings = self.trustlines.entry(trustline.id).or_insert_with(|| self.new_trustline.clone());
            if !scope.outdated_links.contains(&trustline.link) {
                let state = &trustline.record.state;
                closings.remove_obsolete_closings(trustline, ledger)?;
                closings.close_period(scope, state.head.entry_count, state.booked_at.get_date());
            }
        }
        if scope.link.is_none() && !scope.is_recovering {
            self.new_trustline.close_period(scope, 0, Date(i32::MIN));
        }
        Ok(())
    }

    /// Defines the SQL function `get_export_date(entry_id, booked_at)` for the queries of `snapshot`.
    pub(super) fn define_sql_function(&self, snapshot: &Snapshot) -> rusqlite::Result<()> {
        let closings: Vec<_> =
            snapshot.trustlines.iter().map(|trustline| self.get_trustline(trustline.id).clone()).collect();
        let get_export_date = move |context: &mut Context<'_>| {
            let (id, booking_date) = (EntryId(context.get(0)?), Time(context.get(1)?).get_date());
            Ok(closings[id.get_link().get_index()].get_export_date(id.get_sequence(), booking_date).0)
        };
        snapshot.connection.create_scalar_function("get_export_date", 2, FunctionFlags::SQLITE_UTF8, get_export_date)
    }
}
