//! Tells both owners that a trustline may have lost entries, because both of its ends have lost their disks.
//!
//! Either end may learn of its own loss only after the logs were compared. So each reports its loss whenever it learns of
//! it, and the first that knows of both tells the other.

use std::time::Duration;

use super::format_link_key;
use crate::ledger::Head;
use crate::node::Node;
use crate::recovery::RecoveryMessage;
use crate::wire::Message;
use crate::{LinkId, Time};

pub(super) const LOST_PREFIX: &str = "local/lost/";
/// A start drops the reports of lost entries that are older than this.
pub(super) const LOSS_REPORT_DURATION: Duration = Duration::from_hours(30 * 24);
/// A loss that is found after a trustline has caught up counts for this long, so that the peer can find its own.
const LATE_LOSS_DURATION: Duration = Duration::from_hours(3 * 24);

impl Node {
    /// Takes the news that the disk of this run was old, for the trustlines that have caught up since the start.
    pub(in crate::node) fn report_late_links(&mut self, now: Time) {
        for link in self.iter_links() {
            if self.recovery.key.is_some() && self.links[link.get_index()].caught_up_count.is_some() {
                self.recovery.late_links.insert(link, now);
                self.report_lost_disk(now, link);
            }
        }
    }

    fn has_recent_loss(&self, now: Time, link: LinkId) -> bool {
        self.has_lost_disk(link)
            || self.recovery.late_links.get(&link).is_some_and(|time| now < *time + LATE_LOSS_DURATION)
    }

    /// Tells the owner if both ends of `link` have lost their disks. The catch-up cannot be checked then, so this precedes it.
    pub(super) fn check_double_loss(&mut self, now: Time, link: LinkId) {
        if self.recovery.lost_peers.contains(&link) {
            self.mark_incomplete(link);
        }
        if self.has_recent_loss(now, link) && self.recovery.lost_peers.contains(&link) {
            self.links[link.get_index()].replica.has_unproven_loss |= self.has_lost_disk(link);
            self.report_lost_entries(now, link, self.find_lost_entry_count(link).unwrap_or(0));
        }
    }

    /// Returns whether the catch-up of `link` has stopped at invoices of past days which this node cannot tell from backdated ones.
    pub fn has_unproven_invoices(&self, link: LinkId) -> bool {
        let replica = &self.links[link.get_index()].replica;
        replica.has_unproven_invoices && !replica.accepts_unproven_invoices
    }

    /// Lets the next catch-up of `link` take those invoices. Returns false if there are none.
    pub fn accept_unproven_invoices(&mut self, link: LinkId) -> bool {
        let has_invoices = self.has_unproven_invoices(link);
        self.links[link.get_index()].replica.accepts_unproven_invoices |= has_invoices;
        has_invoices
    }

    /// Takes a `head` that `link` has had according to a holder. Both owners are told if the log lacks it once it has
    /// caught up, which may be so already.
    pub(super) fn check_returned_head(&mut self, now: Time, link: LinkId, head: Head) {
        let state = &self.links[link.get_index()];
        let own_count = state.replica.record.state.head.entry_count;
        let Some(caught_up_count) = state.caught_up_count else { return self.mark_stale(link, head.entry_count) };
        // The archive may not show the latest entries yet.
        let stored = self.effects.archive.read_entries(link, head.entry_count.max(1), 1).pop();
        if head.entry_count > own_count || (head.entry_count > 0 && stored.is_some_and(|own| own.get_head() != head)) {
            self.report_lost_entries(now, link, head.entry_count.saturating_sub(caught_up_count).max(1));
        }
    }

    /// Tells both owners that `link` has lost at least `lost_count` entries.
    pub(super) fn report_lost_entries(&mut self, now: Time, link: LinkId, lost_count: u64) {
        self.store_report(link, (lost_count, now.shift(self.wall_clock_offset)));
        self.send_report(link);
    }

    /// Takes the peer's report, which keeps its time so that the two ends do not renew each other's.
    pub(super) fn handle_peer_report(&mut self, now: Time, link: LinkId, reported_at: Time) {
        let wall_time = now.shift(self.wall_clock_offset);
        if wall_time - reported_at.min(wall_time).max(Time::default()) < LOSS_REPORT_DURATION
            && self.find_lost_entry_count(link).is_none()
        {
            self.store_report(link, (0, reported_at.clamp(Time::default(), wall_time.max(Time::default()))));
        }
    }

    fn store_report(&mut self, link: LinkId, report: (u64, Time)) {
        self.write_value(format_link_key(LOST_PREFIX, link), &report);
        self.effects.require_sync();
        self.recovery.lost_counts.insert(link, report);
    }

    fn send_report(&mut self, link: LinkId) {
        let report = self.recovery.lost_counts.get(&link).filter(|_| self.recovery.sessions.contains_key(&link));
        if let Some(&(_, reported_at)) = report {
            self.send_message(link, Message::Recovery(RecoveryMessage::LostEntries(reported_at)));
        }
    }

    /// Tells the peer of `link` of this node's loss and of its report, as far as it has them.
    pub(super) fn report_lost_disk(&mut self, now: Time, link: LinkId) {
        self.check_double_loss(now, link);
        if !self.recovery.sessions.contains_key(&link) {
            return;
        }
        let has_lost_disk = self.has_lost_disk(link);
        self.recovery.catching_up_links.extend(has_lost_disk.then_some(link));
        // The connection may have ended before the peer had compared the logs too.
        if (self.has_recent_loss(now, link) || self.recovery.lost_counts.contains_key(&link))
            && self.supports_recovery(link)
        {
            self.send_message(link, Message::Recovery(RecoveryMessage::LostDisk));
        }
        self.send_report(link);
    }
}
