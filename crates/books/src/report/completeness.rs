//! Whether an export can go ahead although some peers have not been reached since the node started.

use sinbrook_protocol::{LinkId, Time};

use super::{LinkStatus, Period, ReportError, Snapshot};

/// Refuses an export of `link`, or of all links, that may lack entries of `period`. Otherwise returns the number of
/// trustlines for which only this node's own records, and not the peer, show that it lacks none.
///
/// `statuses` is indexed by link.
pub fn check_completeness(
    snapshot: &Snapshot,
    statuses: &[LinkStatus],
    link: Option<LinkId>,
    period: Period,
    now: Time,
) -> Result<usize, ReportError> {
    let last_time = period.get_bounds().1;
    let unconfirmed = snapshot.trustlines.iter().zip(statuses).filter(|(trustline, status)| {
        // Booking times never decrease, so a log with a later entry has the whole period.
        status.is_stale
            && trustline.record.state.booked_at <= last_time
            && link.is_none_or(|link| link == trustline.link)
    });
    let has_ended = last_time < now;
    let mut blocking =
        unconfirmed.clone().filter(|(_, status)| !(status.is_written_off || has_ended && status.has_known_entries));
    match blocking.next() {
        Some((trustline, _)) => {
            Err(ReportError::Stale { count: 1 + blocking.count(), peer_name: trustline.get_peer_label() })
        }
        None => Ok(unconfirmed.count()),
    }
}
