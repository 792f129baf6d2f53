//! Whether a file may lack entries of its period, because a log is old or the period can still grow.
//!
//! The check saves nothing, so no reader changes a later answer.

use std::time::Duration;

use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::{Operation, Outcome, Settle, Side};

use super::closings::ExportScope;
use super::journal::list_accrued_edges;
use super::notices::{FINALITY_DELAY, get_first_provisional_date};
use super::period::get_day_start;
use super::{Absence, LedgerReader, LinkStatus, ReportError, Snapshot, Trustline};
use crate::calendar::{to_civil_date, to_timestamp};

/// How long after the end of a connection its last entries may be dated. A booking time leads this node's clock by up to an
/// hour, and the sequencer notices the end within minutes.
const MAX_IN_FLIGHT_LEAD: Duration = Duration::from_hours(2);

/// How a file is used.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum FileKind {
    /// It stands for itself, and no later file continues it.
    #[default]
    Statement,
    /// If it has a last date, the next one continues it.
    Journal,
    /// An accounting export, which the next one continues.
    Export {
        /// It closes its period.
        is_closing: bool,
    },
}

/// What a request for a file accepts.
#[derive(Clone, Copy, Default)]
pub struct CompletenessOptions {
    /// How the file is used.
    pub kind: FileKind,
    /// Its logs may be those of an old disk.
    pub allow_stale: bool,
    /// Its period may get further entries.
    pub allow_provisional: bool,
    /// The node may lack whole trustlines, because their peers have not dialed it since a restore.
    pub is_recovering: bool,
}

/// Refuses a file of `scope` that may be incomplete in a way that `options` do not accept. Otherwise returns the least
/// number of trustlines whose peer has not confirmed it. The statuses of `scope` precede `snapshot`.
pub fn check_completeness(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    scope: &ExportScope,
    options: CompletenessOptions,
) -> Result<usize, ReportError> {
    let (last_time, new_status) = (scope.period.get_bounds().1, LinkStatus { is_stale: true, ..LinkStatus::default() });
    let statuses = scope.statuses.iter().chain(std::iter::repeat(&new_status));
    // Booking times never decrease, so a log with a later entry has the whole period.
    let open_logs = Vec::from_iter(snapshot.trustlines.iter().zip(statuses).filter(|(trustline, _)| {
        trustline.record.state.booked_at <= last_time && scope.link.is_none_or(|link| link == trustline.link)
    }));
    let has_ended = last_time < scope.now;
    let mut blocking = (open_logs.iter())
        .filter(|(_, status)| status.is_stale && !(status.is_written_off || has_ended && status.has_known_entries));
    if let Some((trustline, _)) = blocking.next().filter(|_| !options.allow_stale) {
        return Err(ReportError::Stale { count: 1 + blocking.count(), peer_name: trustline.get_peer_label() });
    }
    let is_final = !options.allow_provisional
        && match options.kind {
            FileKind::Statement => false,
            FileKind::Journal => scope.period.to.is_some(),
            FileKind::Export { .. } => true,
        };
    let open_date = get_first_provisional_date(scope.now);
    if is_final && last_time >= get_day_start(open_date) {
        return Err(ReportError::NotFinal(to_civil_date(open_date)));
    }
    let may_lack_trustlines = options.is_recovering && scope.link.is_none();
    if is_final && may_lack_trustlines && !options.allow_stale {
        return Err(ReportError::Recovering);
    }
    let mut unconfirmed_count = 0;
    for (trustline, status) in open_logs {
        let log = OpenLog { snapshot, trustline, status, scope, options };
        let growth = if has_ended && !log.is_closed() { log.find_growth(ledger)? } else { Growth::None };
        if let Growth::Expected(cause) = growth
            && is_final
            && !status.is_written_off
        {
            return Err(ReportError::LateEntries { peer_name: trustline.get_peer_label(), cause });
        }
        unconfirmed_count += usize::from(status.is_stale || growth != Growth::None);
    }
    Ok(unconfirmed_count.max(may_lack_trustlines.into()))
}

/// Whether a period that has ended gets further entries on one trustline.
#[derive(Clone, Copy, PartialEq)]
enum Growth {
    None,
    /// Only the peer knows.
    Possible,
    /// The value is the cause, as a clause.
    Expected(&'static str),
}

/// A trustline without an entry after the period of `scope`.
struct OpenLog<'a> {
    snapshot: &'a Snapshot,
    trustline: &'a Trustline,
    status: &'a LinkStatus,
    scope: &'a ExportScope<'a>,
    options: CompletenessOptions,
}

impl OpenLog<'_> {
    /// Returns whether a further entry of the period is in the next accounting export.
    fn is_closed(&self) -> bool {
        let FileKind::Export { is_closing } = self.options.kind else { return false };
        let ([first_date, last_date], state) = (self.scope.period.get_dates(), &self.trustline.record.state);
        let booking_date = first_date.max(state.booked_at.get_date());
        let has_ended = last_date < get_first_provisional_date(self.scope.now);
        is_closing && has_ended && self.status.has_caught_up
            || self.trustline.export_closings.get_export_date(state.head.entry_count + 1, booking_date) > last_date
    }

    /// Returns the time under which the file has entry `sequence`. A closing moves it in an accounting export.
    fn get_file_time(&self, sequence: u64, booked_at: Time) -> Time {
        match self.options.kind {
            FileKind::Export { .. } => self.trustline.export_closings.get_export_time(sequence, booked_at),
            FileKind::Statement | FileKind::Journal => booked_at,
        }
    }

    fn find_growth(&self, ledger: &dyn LedgerReader) -> Result<Growth, ReportError> {
        let (Self { trustline, status, scope, .. }, (first_time, last_time)) = (self, self.scope.period.get_bounds());
        if scope.now - status.peer_clock_lag <= last_time {
            return Ok(Growth::Expected("the peer's clock still shows that period"));
        }
        let mut growth = Growth::None;
        for stored in ledger.read_later_entries(trustline.link, trustline.record.state.head.entry_count)? {
            match stored.entry.operation {
                _ if !(first_time..=last_time)
                    .contains(&self.get_file_time(stored.sequence, stored.entry.booked_at)) => {}
                Operation::Settle(settle) if self.is_anticipated(settle)? => growth = Growth::Possible,
                Operation::Document(_) | Operation::Settle(_) | Operation::Mature => {
                    return Ok(Growth::Expected("the peer has not confirmed an entry that is dated in that period"));
                }
                _ => {}
            }
        }
        let absence_growth = if trustline.side == Side::Follower { self.find_absence_growth() } else { Growth::None };
        Ok(if absence_growth == Growth::None { growth } else { absence_growth })
    }

    /// Returns whether the file is a journal that already has the effect of the unconfirmed `settle`. It accrues an edge
    /// only if the lift's other edge is committed in the period.
    fn is_anticipated(&self, settle: Settle) -> Result<bool, ReportError> {
        if self.options.kind != FileKind::Journal {
            return Ok(false);
        }
        let (edges, lift_id) =
            (list_accrued_edges(self.snapshot, self.scope.period.get_dates()[1])?, settle.lift_id.to_string());
        let is_accrued = edges.iter().any(|(link, id, _)| *link == self.trustline.link && *id == lift_id);
        Ok(is_accrued == (settle.outcome != Outcome::Aborted))
    }

    /// Returns whether the sequencer may have appended entries of the period that its last connection did not deliver.
    fn find_absence_growth(&self) -> Growth {
        let LinkStatus { has_caught_up, has_interrupted_catch_up, is_synced, is_offline, is_stale, absence, .. } =
            self.status;
        let (first_time, last_time) = self.scope.period.get_bounds();
        // Unless the last connection was synced, the last one that was may have ended at any time since the last entry.
        let is_after_period = |absence: &Absence| {
            *has_caught_up && !has_interrupted_catch_up && absence.since > to_timestamp(last_time + FINALITY_DELAY)
        };
        let next_sequence = self.trustline.record.state.head.entry_count + 1;
        let is_before_period = |absence: &Absence| {
            self.get_file_time(next_sequence, Time(absence.since.as_microsecond()) + MAX_IN_FLIGHT_LEAD) < first_time
        };
        let will_be_closed = self.options.kind == FileKind::Export { is_closing: true }
            && last_time.get_date() < get_first_provisional_date(self.scope.now)
            && self.trustline.can_close_period(self.status);
        match absence {
            _ if *is_synced || will_be_closed || (*is_stale && self.options.allow_stale) => Growth::None,
            Some(absence) if !is_offline || is_after_period(absence) => Growth::None,
            Some(absence) if is_before_period(absence) => Growth::Possible,
            _ => Growth::Expected("the peer may have an entry of that period that its last connection did not deliver"),
        }
    }
}
