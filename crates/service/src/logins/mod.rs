//! Named logins: whom a bearer token stands for. See `docs/logins.md`.

mod attempts;
mod management;
mod passwords;
mod sessions;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

pub use management::{IssuedLogin, LoginItem, LoginRequest, LoginState, create_owner_link};
pub use passwords::{HashLimiter, PasswordChange, Session, SetupRequest, SignInRequest};
use sinbrook_engine::transport::DisconnectionCause;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::{Digest, Node, PublicKey, Signer, Time};
use sinbrook_store::local_settings::{Credential, LocalSettings, Login, Role, Verifier};
use subtle::ConstantTimeEq;

use self::sessions::Sessions;
use crate::{ErrorCode, Service, ServiceError};

/// The author names of the tokens in `config.toml`.
const CONFIG_TOKEN_NAMES: [&str; 2] = ["api_token", "read_only_api_token"];

/// It is static, so that sessions outlast the restart within one process that follows a change of `config.toml`.
static SESSIONS: Mutex<Sessions> = Mutex::new(Sessions::new());

/// The wall clock at the first start of the service in this process.
pub(crate) static PROCESS_STARTED_AT: LazyLock<Time> = LazyLock::new(read_wall_clock);

/// The state of one run.
#[derive(Default)]
pub(crate) struct Authenticator {
    is_revoked: AtomicBool,
    passwords: passwords::PasswordChecker,
}

impl Authenticator {
    /// Refuses every token until the restart that follows a replacement of the key.
    pub fn revoke_all(&self) {
        self.is_revoked.store(true, Ordering::SeqCst);
    }
}

/// The sender of a request.
#[derive(Clone, Debug, PartialEq)]
pub struct Caller {
    /// The name of its login, or of its token in `config.toml`.
    pub name: Arc<str>,
    /// What it may do.
    pub role: Role,
    /// The hash of its token, if that is the token of a session.
    pub session_id: Option<Digest>,
    /// `None` for a token in `config.toml`.
    credential: Option<Credential>,
}

impl Caller {
    /// Returns whether its credential precedes this process, so that an old copy of the directory may lack its revocation.
    pub fn may_be_revoked(&self) -> bool {
        self.credential.as_ref().is_some_and(|credential| credential.issued_at < *PROCESS_STARTED_AT)
    }

    /// Fails unless the caller has `role`, which `action` needs.
    pub fn require_role(&self, role: Role, action: impl std::fmt::Display) -> Result<(), ServiceError> {
        match self.role {
            own_role if own_role >= role => Ok(()),
            Role::ReadOnly => {
                Err(ServiceError::new(ErrorCode::ReadOnly, format!("read-only access does not allow {action}")))
            }
            _ => Err(ServiceError::new(ErrorCode::Forbidden, format!("only an owner is allowed {action}"))),
        }
    }
}

impl Service {
    /// Returns the caller that has the bearer `token` now.
    pub fn find_caller(&self, token: &str) -> Option<Caller> {
        if self.authenticator.is_revoked.load(Ordering::SeqCst) {
            return None;
        }
        let config_tokens = [(&self.config.api_token, Role::Owner), (&self.config.read_only_api_token, Role::ReadOnly)];
        for (name, (expected, role)) in CONFIG_TOKEN_NAMES.into_iter().zip(config_tokens) {
            if token.as_bytes().ct_eq(expected.as_bytes()).into() {
                return Some(Caller { name: name.into(), role, session_id: None, credential: None });
            }
        }
        let (digest, settings) = (hash_token(token), self.local_settings.get());
        let session = lock_mutex(&SESSIONS).use_session(digest, read_wall_clock());
        let (login, credential) = iter_logins(&settings, self.identity.get_signing_key())
            .find(|(_, other)| other.verifier == Verifier::ApiToken(digest) || session.as_ref() == Some(other))?;
        let (name, credential) = (login.name.as_str().into(), Some(credential.clone()));
        Some(Caller { name, role: login.role, session_id: session.map(|_| digest), credential })
    }

    /// Returns the caller that has the bearer `token`, unless the node may have lost its revocation.
    pub async fn authenticate_token(&self, token: &str) -> Result<Caller, ServiceError> {
        let Some(caller) = self.find_caller(token) else {
            return self.check_recovered_logins().await.and(Err(build_token_error()));
        };
        let Some(credential) = &caller.credential else { return Ok(caller) };
        self.check_restore(credential.issued_at).await?;
        self.find_caller(token).ok_or_else(build_token_error)
    }

    /// Ends the session of `caller`, if it has one.
    pub fn sign_out(&self, caller: &Caller) {
        caller.session_id.inspect(|id| lock_mutex(&SESSIONS).remove_session(*id));
    }

    /// Fails if a token or a name that the node does not know may be in the record that it waits for.
    async fn check_recovered_logins(&self) -> Result<(), ServiceError> {
        let message = "the node has lost data, and knows its earlier logins only once a partner has returned its record; \
                       until then only the tokens in config.toml work";
        match self.is_awaiting_record().await {
            true => Err(ServiceError::new(ErrorCode::CatchingUp, message)),
            false => Ok(()),
        }
    }

    /// Fails if the node is restored and no partner has accepted its key, so that the phrase of that key may be a thief's.
    async fn check_key_accepted(&self) -> Result<(), ServiceError> {
        self.wait_for_first_handshake().await;
        let peers = self.endpoint.peers.clone();
        let is_refused = move |node: &Node| {
            let iter_views = || node.iter_links().map(|link| node.get_trustline(link));
            let mut statuses = iter_views().map(|view| peers.get_connection(view.record.peer_key));
            node.is_restored()
                && !iter_views().any(|view| view.has_caught_up)
                && node.get_link_count() > 0
                && (statuses.any(|status| status.cause == Some(DisconnectionCause::KeyRefused))
                    || !iter_views().any(|view| view.is_connected && !view.is_blocked_by_peer))
        };
        let message = "the node was restored, and no partner has accepted the key of this recovery phrase; its operator \
                       can make a link with `sinbrook login add` or `sinbrook login reset`";
        match self.engine.read_uncommitted(is_refused).await {
            true => Err(ServiceError::new(ErrorCode::Unauthorized, message)),
            false => Ok(()),
        }
    }

    /// Fails if the node has lost data since `issued_at`, and no holder has returned it yet. The settings may change
    /// while it waits.
    pub(crate) async fn check_restore(&self, issued_at: Time) -> Result<(), ServiceError> {
        self.wait_for_holders().await;
        let find_restore = |node: &Node| node.get_restored_at().filter(|_| node.is_restored());
        if self.engine.read_uncommitted(find_restore).await >= Some(issued_at) {
            let message = "the node has lost data, and accepts earlier logins and invitations once a partner has \
                           returned its record; until then an owner can set a password with the recovery phrase";
            return Err(ServiceError::new(ErrorCode::CatchingUp, message));
        }
        Ok(())
    }

    /// Applies `change` for `caller`, unless that has lost its credential or role meanwhile. It returns once the
    /// connected holders have the result.
    async fn update_logins<T: Send + 'static>(
        &self,
        caller: Option<Caller>,
        change: impl FnOnce(&mut LocalSettings, PublicKey) -> Result<T, ServiceError> + Send + 'static,
    ) -> Result<T, ServiceError> {
        let signing_key = self.identity.get_signing_key();
        let apply_change = move |settings: &mut LocalSettings| {
            if let Some(Caller { role, credential: Some(own), .. }) = &caller
                && !iter_logins(settings, signing_key).any(|(login, other)| other == own && login.role >= *role)
            {
                return Err(build_token_error());
            }
            change(settings, signing_key)
        };
        let result = self.local_settings.update(apply_change).await?;
        self.engine.store_decisions().await;
        Ok(result)
    }
}

/// Returns the error for a bearer token that no caller has.
pub fn build_token_error() -> ServiceError {
    let message = "the header `Authorization: Bearer TOKEN` needs the api_token from config.toml, a named token, or the \
                   token of a session that has not ended";
    ServiceError::new(ErrorCode::Unauthorized, message)
}

/// Returns the logins that have a credential for `signing_key`.
fn iter_logins(settings: &LocalSettings, signing_key: PublicKey) -> impl Iterator<Item = (&Login, &Credential)> {
    let pairs = settings.logins.iter().filter_map(|(key, login)| Some((login, settings.credentials.get(key)?)));
    pairs.filter(move |(_, credential)| credential.signing_key == signing_key)
}

/// Returns the key of the login with `name` in the settings.
fn get_login_key(name: &str) -> String {
    name.trim().to_lowercase()
}

fn hash_token(token: &str) -> Digest {
    Digest::compute(&[b"sinbrook login token 1", token.as_bytes()])
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
