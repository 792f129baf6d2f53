//! Whether an export can go ahead although some peers have not been reached since the node started.

use sinbrook_protocol::{LinkId, Time};

use super::{LinkStatus, Period, ReportError, Snapshot};

/// What is known of the trustlines of an export that their peers have not confirmed.
pub struct Completeness {
    /// The number of trustlines for which the peer has not shown that the export lacks no entry.
    pub stale_count: usize,
    /// Why the export may lack entries that both ends have saved.
    pub refusal: Option<ReportError>,
}

/// Checks an export of `period` on `link`, or on all links. `statuses` is indexed by link, and precedes `snapshot`.
pub fn check_completeness(
    snapshot: &Snapshot,
    statuses: &[LinkStatus],
    link: Option<LinkId>,
    period: Period,
    now: Time,
) -> Completeness {
    let (last_time, new_status) = (period.get_bounds().1, LinkStatus { is_stale: true, ..LinkStatus::default() });
    let statuses = statuses.iter().chain(std::iter::repeat(&new_status));
    let unconfirmed = snapshot.trustlines.iter().zip(statuses).filter(|(trustline, status)| {
        // Booking times never decrease, so a log with a later entry has the whole period.
        status.is_stale
            && trustline.record.state.booked_at <= last_time
            && link.is_none_or(|link| link == trustline.link)
    });
    let has_ended = last_time < now;
    let mut blocking =
        unconfirmed.clone().filter(|(_, status)| !(status.is_written_off || has_ended && status.has_known_entries));
    Completeness {
        refusal: (blocking.next()).map(|(trustline, _)| ReportError::Stale {
            count: 1 + blocking.count(),
            peer_name: trustline.get_peer_label(),
        }),
        stale_count: unconfirmed.count(),
    }
}
