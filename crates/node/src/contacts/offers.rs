//! Which unused invitations and waiting acceptances of a data directory may outlast a restore.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Digest, Time};

use super::{Acceptance, Contacts};
use crate::calendar::read_wall_clock;

/// The name of [`OpenOffers`] in a backup. A backup of an earlier release lacks it.
pub(crate) const OPEN_OFFERS_FILE_NAME: &str = "open-offers.json";

/// The unused invitations and waiting acceptances at the time of a backup. It has none of their secrets.
#[derive(Serialize, Deserialize)]
pub(crate) struct OpenOffers {
    invitation_ids: BTreeSet<String>,
    /// See [`compute_digest`].
    #[serde(default)]
    acceptance_digests: BTreeSet<String>,
    /// An invitation with a later `created_at` is newer than the backup.
    last_created_at: Time,
}

/// Identifies `acceptance` with its terms, which a repeated `accept` of the same invitation replaces.
fn compute_digest(acceptance: &Acceptance) -> String {
    let Acceptance { invitation, terms, omitted_limits, account_code, .. } = acceptance;
    let bytes = serde_json::to_vec(&(invitation.get_id(), terms, omitted_limits, account_code)).expect("it has no map");
    hex::encode(Digest::compute(&[&bytes]).0)
}

impl Contacts {
    /// Returns the record for a backup that is written now.
    pub(crate) fn collect_open_offers(&self) -> OpenOffers {
        let unused = self.invitations.iter().filter(|(_, issued)| issued.accepted_by.is_none());
        let times = self.invitations.values().map(|issued| issued.created_at);
        OpenOffers {
            invitation_ids: unused.map(|(id, _)| id.clone()).collect(),
            acceptance_digests: self.acceptances.values().map(compute_digest).collect(),
            last_created_at: times.fold(read_wall_clock(), Time::max),
        }
    }

    /// Removes the unused invitations and waiting acceptances that may have ended before the backup with `offers`.
    /// Returns one sentence for each that has not expired.
    pub(crate) fn remove_ended_offers(&mut self, offers: Option<&OpenOffers>) -> Vec<String> {
        let was_open = |id: &String| offers.is_some_and(|offers| offers.invitation_ids.contains(id));
        let is_newer = |created_at| offers.is_some_and(|offers| created_at > offers.last_created_at);
        let (now, mut notes) = (read_wall_clock(), Vec::new());
        self.invitations.retain(|id, issued| {
            let is_kept = issued.accepted_by.is_some() || was_open(id) || is_newer(issued.created_at);
            if !is_kept && issued.is_open(now) {
                notes.push(format!("Invitation {id} is revoked, because the backup does not list it as unused."));
            }
            is_kept
        });
        self.acceptances.retain(|_, acceptance| {
            let is_kept = offers.is_some_and(|offers| offers.acceptance_digests.contains(&compute_digest(acceptance)));
            let name = &acceptance.invitation.profile.name;
            if !is_kept && now < acceptance.invitation.expires_at {
                notes.push(format!("The waiting acceptance for {name:?} has ended. Repeat it if it still applies."));
            }
            is_kept
        });
        notes
    }
}
