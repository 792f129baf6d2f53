//! Whether a file may lack entries of its period.
//!
//! A period is complete on a trustline if the log has a later entry, such as the closing of its last day, or if the end
//! that orders the log has confirmed it since the period ended. The check saves nothing.

use sinbrook_formats::calendar::{to_civil_date, to_timestamp};
use sinbrook_protocol::ledger::{Operation, Outcome, Settle, Side};
use sinbrook_protocol::{LinkId, Time};

use super::exports::SetOffExports;
use super::journal::list_accrued_edges;
use super::notices::{FINALITY_DELAY, get_first_provisional_date};
use super::period::get_day_start;
use super::{LedgerReader, LinkStatus, Period, ReportError, Snapshot, Trustline};

/// What a file covers.
pub struct ExportScope<'a> {
    /// The trustline, unless it covers all.
    pub link: Option<LinkId>,
    /// Its days.
    pub period: Period,
    /// The status of each link before the snapshot, indexed by link.
    pub statuses: &'a [LinkStatus],
    /// The wall clock.
    pub now: Time,
}

impl ExportScope<'_> {
    pub(super) fn covers(&self, trustline: &Trustline) -> bool {
        self.link.is_none_or(|link| link == trustline.link)
    }
}

/// How a file is used.
#[derive(Clone, Copy, Default)]
pub enum FileKind<'a> {
    /// It stands for itself, and no later file continues it.
    #[default]
    Statement,
    /// If it has a last date, the next one continues it.
    Journal,
    /// An accounting export that is recorded, so the next one has what it lacks.
    RecordedExport,
    /// An accounting export that is not added to these records.
    ExportCopy(&'a SetOffExports),
}

/// What a request for a file accepts.
#[derive(Clone, Copy, Default)]
pub struct CompletenessOptions<'a> {
    /// How the file is used.
    pub kind: FileKind<'a>,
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
    let is_open = |trustline: &Trustline| scope.covers(trustline) && trustline.record.state.booked_at <= last_time;
    let open_logs =
        Vec::from_iter(snapshot.trustlines.iter().zip(statuses).filter(|(trustline, _)| is_open(trustline)));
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
            FileKind::RecordedExport | FileKind::ExportCopy(_) => true,
        };
    let open_date = get_first_provisional_date(scope.now);
    if is_final && last_time >= get_day_start(open_date) {
        return Err(ReportError::NotFinal(to_civil_date(open_date)));
    }
    let may_lack_trustlines = options.is_recovering && scope.link.is_none();
    if may_lack_trustlines && (is_final || snapshot.trustlines.is_empty()) && !options.allow_stale {
        return Err(ReportError::Recovering);
    }
    let mut unconfirmed_count = 0;
    for (trustline, status) in open_logs {
        let log = OpenLog { snapshot, trustline, status, scope, kind: options.kind };
        let cause = if has_ended && !log.is_closed() { log.find_growth(ledger)? } else { None };
        let is_accepted = !is_final || status.is_written_off || status.is_stale && options.allow_stale;
        if let Some(cause) = cause.filter(|_| !is_accepted) {
            return Err(ReportError::LateEntries { peer_name: trustline.get_peer_label(), cause });
        }
        unconfirmed_count += usize::from(status.is_stale || cause.is_some());
    }
    Ok(unconfirmed_count.max(may_lack_trustlines.into()))
}

/// A trustline without an entry after the period of `scope`.
struct OpenLog<'a> {
    snapshot: &'a Snapshot,
    trustline: &'a Trustline,
    status: &'a LinkStatus,
    scope: &'a ExportScope<'a>,
    kind: FileKind<'a>,
}

impl OpenLog<'_> {
    /// Returns whether a further set-off of the period is in a later accounting export.
    fn is_closed(&self) -> bool {
        let (Self { trustline, scope, .. }, [first_date, last_date]) = (self, self.scope.period.get_dates());
        match self.kind {
            FileKind::Statement | FileKind::Journal => false,
            FileKind::RecordedExport => true,
            FileKind::ExportCopy(exports) => {
                exports.get_dates(trustline.id, scope.now).get_export_date(u64::MAX, first_date) > last_date
            }
        }
    }

    /// Returns why the period, which has ended, can get further entries, as a clause.
    fn find_growth(&self, ledger: &dyn LedgerReader) -> Result<Option<&'static str>, ReportError> {
        let (Self { trustline, status, scope, .. }, last_time) = (self, self.scope.period.get_bounds().1);
        if scope.now - status.peer_clock_lag <= last_time {
            return Ok(Some("the peer's clock still shows that period"));
        }
        for stored in ledger.read_later_entries(trustline.link, trustline.record.state.head.entry_count)? {
            match stored.entry.operation {
                _ if stored.entry.booked_at > last_time => break,
                Operation::Reserve(_) => {}
                Operation::Settle(settle) if self.is_anticipated(ledger, settle)? => {}
                _ => return Ok(Some("the peer has not confirmed an entry that is dated in that period")),
            }
        }
        // Unless the last connection was synced, the last one that was may have ended at any time since the last entry.
        let was_synced_later = status.has_caught_up
            && !status.has_interrupted_catch_up
            && status.absence.as_ref().is_some_and(|absence| absence.since > to_timestamp(last_time + FINALITY_DELAY));
        let is_confirmed = trustline.side == Side::Sequencer || status.is_synced || was_synced_later;
        Ok((!is_confirmed).then_some("the peer orders the log, and has not been connected since that period"))
    }

    /// Returns whether the file is a journal that already has the effect of the unconfirmed `settle`. It accrues an edge
    /// only if the lift's other edge is committed in the period.
    fn is_anticipated(&self, ledger: &dyn LedgerReader, settle: Settle) -> Result<bool, ReportError> {
        if !matches!(self.kind, FileKind::Journal) {
            return Ok(false);
        }
        let (edges, lift_id) =
            (list_accrued_edges(self.snapshot, ledger, self.scope.period.get_dates()[1])?, settle.lift_id.to_string());
        let is_accrued = edges.iter().any(|(link, id, _)| *link == self.trustline.link && *id == lift_id);
        Ok(is_accrued == (settle.outcome != Outcome::Aborted))
    }
}
