//! The sessions of signed-in persons. They are only in memory, so no old disk brings one back.

use std::collections::BTreeMap;
use std::time::Duration;

use sinbrook_protocol::{Digest, Time};
use sinbrook_store::local_settings::Credential;

pub(super) const SESSION_LIFETIME: Duration = Duration::from_hours(12);
const IDLE_TIMEOUT: Duration = Duration::from_hours(1);
const MAX_SESSIONS_PER_LOGIN: usize = 20;

struct Session {
    /// The session ends when no login has this password hash any longer.
    credential: Credential,
    started_at: Time,
    used_at: Time,
}

impl Session {
    fn is_current(&self, now: Time) -> bool {
        now < self.started_at + SESSION_LIFETIME && now < self.used_at + IDLE_TIMEOUT
    }
}

/// The sessions by the hash of their token.
pub(super) struct Sessions(BTreeMap<Digest, Session>);

impl Sessions {
    pub const fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Adds a session. If its login has the maximum, the one with the earliest last use ends.
    pub fn add_session(&mut self, id: Digest, credential: Credential, now: Time) {
        self.0.retain(|_, session| session.is_current(now));
        let siblings = self.0.iter().filter(|(_, session)| session.credential == credential);
        if siblings.clone().count() >= MAX_SESSIONS_PER_LOGIN
            && let Some((&oldest_id, _)) = siblings.min_by_key(|(_, session)| session.used_at)
        {
            self.0.remove(&oldest_id);
        }
        self.0.insert(id, Session { credential, started_at: now, used_at: now });
    }

    /// Returns the credential of session `id`, and restarts its idle timeout.
    pub fn use_session(&mut self, id: Digest, now: Time) -> Option<Credential> {
        let session = self.0.get_mut(&id).filter(|session| session.is_current(now))?;
        session.used_at = now;
        Some(session.credential.clone())
    }

    pub fn remove_session(&mut self, id: Digest) {
        self.0.remove(&id);
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::PublicKey;
    use sinbrook_store::local_settings::Verifier;

    use super::*;

    #[test]
    fn session_ends_when_idle_expired_or_displaced() {
        let (mut sessions, verifier) = (Sessions::new(), Verifier::Password(String::new()));
        let credential = Credential { verifier, issued_at: Time(0), signing_key: PublicKey([0; 32]) };
        (0..=20).for_each(|index| sessions.add_session(Digest([index; 32]), credential.clone(), Time(index.into())));
        let mut is_valid = |index, minutes| {
            sessions.use_session(Digest([index; 32]), Time(20) + Duration::from_mins(minutes)).is_some()
        };
        assert!(!is_valid(0, 0) && is_valid(1, 0) && !is_valid(1, 60));
        assert!((0..720).step_by(59).all(|minutes| is_valid(2, minutes)));
        assert!(!is_valid(2, 720));
    }
}
