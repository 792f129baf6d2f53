//! The items about a trustline's connection, and about the two nodes' logs, keys, versions and clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::SignedDuration;
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::Time;

use super::{AttentionItem, AttentionKind, Collector, DUPLICATE_MAX_AGE};
use crate::{LinkStatus, PeerOutage, Trustline};

/// A log that is further ahead of this node's clock needs attention, and so does a peer's clock that differs by more.
const MAX_CLOCK_ERROR: Duration = Duration::from_hours(24);

impl Collector<'_> {
    pub(super) fn add_recovery_problems(&mut self, trustline: &Trustline, status: &LinkStatus, now: Time) {
        let name = trustline.get_peer_label();
        let mut add_problem =
            |kind, message| self.add_item(trustline.link.0.into(), AttentionItem::new(kind, trustline, None, message));
        if let Some(duplicate) = status.duplicate.filter(|duplicate| now - duplicate.detected_at < DUPLICATE_MAX_AGE) {
            let message = match duplicate.is_own_key {
                true => format!("{name} reports a second node with your key. Run only one copy of this node."),
                false => format!("Two nodes use the key of {name}. The second one was refused."),
            };
            add_problem(AttentionKind::DuplicateNode, message);
        }
        if status.has_log_conflict {
            let message = format!(
                "Your log and that of {name} differ, so no document is saved. Compare your statements and agree on one \
                 log. The other firm then stops its node, moves its files ledger.sqlite* elsewhere, and runs \
                 `sinbrook recover --without-logs`."
            );
            add_problem(AttentionKind::LogConflict, message);
        }
        if status.has_unproven_invoices {
            let message = format!(
                "{name} returns invoices of past days that count as approved, and cannot prove that you had them before \
                 you lost your disk. No document is saved meanwhile. Compare a statement of that firm with your accounts, \
                 and accept them with `sinbrook unblock`."
            );
            add_problem(AttentionKind::UnprovenInvoices, message);
        }
        if let count @ 1.. = status.unconfirmed_count
            && status.is_synced
        {
            let message = format!(
                "{count} queued document(s) to {name} from before the last start wait, because the partners that would \
                 know of a withdrawal are offline. Withdraw those that no longer apply, and confirm the others by setting \
                 clearing to on or off."
            );
            add_problem(AttentionKind::UnconfirmedDocuments, message);
        }
        if let Some(count) = status.lost_entry_count {
            let message = match count {
                0 => format!(
                    "Both you and {name} have lost your disks, so your log lacks any entries after the last recovery \
                     record or backup. Compare it with your accounts, and issue the missing documents again."
                ),
                _ => format!(
                    "Your log with {name} lacks {count} or more entries that {name} has signed and has not returned. Issue \
                     the missing documents again."
                ),
            };
            let split_note = " A lift among them is split: it still counts on your other trustline, so also compare the \
                set-offs of that time.";
            add_problem(AttentionKind::LostEntries, message + split_note);
        }
    }

    pub(super) fn add_other_version(&mut self, trustline: &Trustline, status: &LinkStatus) {
        if !status.has_other_version {
            return;
        }
        let message = format!(
            "The node of {} has another version of loop detection, so no new set-off around a loop uses this trustline. \
             Invoices continue. The older of the two nodes must be upgraded.",
            trustline.get_peer_label()
        );
        self.add_item(
            trustline.link.0.into(),
            AttentionItem::new(AttentionKind::OtherVersion, trustline, None, message),
        );
    }

    pub(super) fn add_wrong_clock(&mut self, trustline: &Trustline, status: &LinkStatus, now: Time) {
        let booked_at = trustline.record.state.booked_at;
        let problem = match &status.violation {
            // Only a backdated reservation is a violation that leaves the trustline synced.
            Some(violation) if status.is_synced => format!("is out of clearing, because {violation}"),
            _ if status.clock_difference > MAX_CLOCK_ERROR => format!(
                "joins two nodes whose clocks differ by {} hours. Its new entries get the date of the slower one",
                status.clock_difference.as_secs() / 3600
            ),
            _ if booked_at - now > MAX_CLOCK_ERROR => format!(
                "has the future booking date {}. Until then, its daily approval limit is not renewed, no invoice matures, and \
                 no cut-off comes, unless both firms run `sinbrook confirm-date`",
                to_timestamp(booked_at).strftime("%F")
            ),
            _ if status.is_set_off_paused => {
                "has invoices that were booked by a slow clock. Its set-offs wait until their delay has really passed"
                    .into()
            }
            _ => return,
        };
        let message =
            format!("The trustline with {} {problem}. Check the clocks of both nodes.", trustline.get_peer_label());
        self.add_item(trustline.link.0.into(), AttentionItem::new(AttentionKind::WrongClock, trustline, None, message));
    }

    pub(super) fn add_connection(&mut self, trustline: &Trustline, status: &LinkStatus, now: Time) {
        let (kind, problem) = match status {
            LinkStatus { is_written_off: true, absence: Some(_), .. } => return,
            LinkStatus { is_written_off: true, .. } => {
                (AttentionKind::WrittenOffPeerOnline, "is written off, but its peer is connected")
            }
            LinkStatus { is_blocked: true, block_note, .. } => {
                return self.add_item(trustline.link.0.into(), describe_block(trustline, block_note.as_deref()));
            }
            LinkStatus { is_offline: true, .. } => (AttentionKind::PeerOffline, "is offline"),
            LinkStatus { is_stale: true, .. } => (AttentionKind::NotCaughtUp, "is catching up"),
            _ => return,
        };
        let mut message = format!("The trustline with {} {problem}.", trustline.get_peer_label());
        if let Some(PeerOutage { since, cause }) = &status.absence {
            let duration = format_duration(to_timestamp(now).duration_since(*since));
            message += &format!(" It has had no connection for {duration}: {cause}.");
        }
        if status.pending_count > 0 {
            message += &format!(" Queued documents: {}.", status.pending_count);
        }
        if status.is_stale {
            message += " Its figures have not been compared with the peer's since this node started.";
            message += match status.has_known_entries {
                true => " Periods that have ended can be exported.",
                false => " Exports wait for it, because this node's ledger may be an old one.",
            };
        }
        if let Some(violation) = &status.violation {
            message += &format!(" The last connection ended with a protocol violation: {violation}.");
        }
        let since = status.absence.as_ref().map(|absence| absence.since);
        self.add_item(
            trustline.link.0.into(),
            AttentionItem {
                since,
                level: status.is_key_refused.into(),
                ..AttentionItem::new(kind, trustline, None, message)
            },
        );
    }

    /// Adds one item for each relay, at the first trustline that depends on it.
    pub(super) fn add_single_relays(&mut self, trustlines: &[Trustline], statuses: &[LinkStatus]) {
        let mut dependents = BTreeMap::new();
        for (trustline, status) in trustlines.iter().zip(statuses) {
            if let Some(relay) = &status.only_relay {
                dependents.entry(relay).or_insert((trustline, 0)).1 += 1;
            }
        }
        for (relay, (trustline, count)) in dependents {
            let message = format!(
                "The relay {relay} is the only path of {count} of your trustlines, such as that with {}. If it fails, \
                 they stop, and after a week a set-off can change only one of your debts. Add a second relay: ask \
                 another trading partner with an open port to set relay = true.",
                trustline.get_peer_label()
            );
            self.add_item(
                trustline.link.0.into(),
                AttentionItem::new(AttentionKind::SingleRelay, trustline, None, message),
            );
        }
    }
}

fn format_duration(duration: SignedDuration) -> String {
    match (duration.as_hours(), duration.as_mins()) {
        (hours @ 48.., _) => format!("{} days", hours / 24),
        (hours @ 2.., _) => format!("{hours} hours"),
        (_, minutes @ 2..) => format!("{minutes} minutes"),
        _ => "less than 2 minutes".into(),
    }
}

fn describe_block(trustline: &Trustline, note: Option<&str>) -> AttentionItem {
    let (name, note) = (trustline.get_peer_label(), note.map(|note| format!(" ({note})")).unwrap_or_default());
    let message = format!(
        "The key of {name} is blocked{note}, so no document is saved. Ask that firm for its new key in person or by \
         telephone, and approve it."
    );
    AttentionItem::new(AttentionKind::BlockedKey, trustline, None, message)
}
