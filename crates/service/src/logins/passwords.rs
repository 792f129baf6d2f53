//! Signing in, and setting a password.

use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Instant;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::{Digest, PublicKey, Signer};
use sinbrook_store::config::generate_token;
use sinbrook_store::local_settings::{Credential, LocalSettings, Login, LoginKind, Role, Verifier};
use sinbrook_store::phrase::RecoveryPhrase;
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;
use unicode_normalization::UnicodeNormalization;
use utoipa::ToSchema;

use super::attempts::{Attempts, Counter};
use super::management::{insert_login, is_open_link};
use super::sessions::SESSION_LIFETIME;
use super::{Caller, SESSIONS, get_login_key, hash_token, iter_logins, lock_mutex};
use crate::audit::AuditRecord;
use crate::{ErrorCode, Service, ServiceError};

/// A hash takes about 0.1 s and 4 KiB. `journal/logins.md` compares it with Argon2.
const BCRYPT_COST: u32 = 10;
const MIN_PASSWORD_CHARACTERS: usize = 12;
/// How many attempts from unknown browsers may wait for their hash.
const MAX_WAITING_ATTEMPTS: usize = 16;

/// A person's name and password.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignInRequest {
    name: String,
    password: String,
    /// That of an earlier session of this login. With it, the failed attempts of others do not count.
    device_key: Option<String>,
}

/// A new password, with either `setup_token` or `recovery_phrase` as the proof.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetupRequest {
    /// The secret of a login's link.
    setup_token: Option<String>,
    /// The firm's phrase. It sets the password of the owner `name`, or adds that login if no person is an owner.
    recovery_phrase: Option<String>,
    /// The name of the login. The link of an owner also accepts a new one.
    name: String,
    /// At least 12 characters.
    password: String,
}

/// A signed-in person's new password.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PasswordChange {
    current_password: String,
    /// At least 12 characters.
    password: String,
}

/// A new session.
#[derive(Serialize, ToSchema)]
pub struct Session {
    /// The name of its login.
    name: String,
    /// The bearer token.
    token: String,
    /// It ends earlier after an hour without a request, or when the node's process ends.
    expires_at: Timestamp,
    /// For the next sign-in from this browser.
    device_key: String,
}

/// Waits until this node may hash a stranger's password, and returns a permit that lasts until it is dropped.
pub type HashLimiter = Box<dyn Fn() -> Pin<Box<dyn Future<Output = Box<dyn Send>> + Send>> + Send + Sync>;

/// Computes one hash at a time, and counts the failures.
pub(super) struct PasswordChecker {
    /// Bounds the hashes of all firms of a host. With the mutex, this firm waits for one permit at a time.
    shared_limiter: OnceLock<tokio::sync::Mutex<HashLimiter>>,
    turn: Arc<tokio::sync::Mutex<()>>,
    waiting_attempts: Semaphore,
    attempts: Arc<Mutex<Attempts>>,
}

impl Default for PasswordChecker {
    fn default() -> Self {
        Self {
            shared_limiter: OnceLock::new(),
            turn: Arc::default(),
            waiting_attempts: Semaphore::new(MAX_WAITING_ATTEMPTS),
            attempts: Arc::default(),
        }
    }
}

impl PasswordChecker {
    /// Runs `task` on another thread. It keeps its turn even if the request is cancelled.
    async fn run_in_turn<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> Result<T, ServiceError> + Send + 'static,
    ) -> Result<T, ServiceError> {
        let turn = self.turn.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || (task(), turn).0).await.map_err(ServiceError::internal)?
    }

    async fn hash_password(&self, password: &str) -> Result<Verifier, ServiceError> {
        if password.nfkc().count() < MIN_PASSWORD_CHARACTERS {
            let message = format!("password must have at least {MIN_PASSWORD_CHARACTERS} characters");
            return Err(ServiceError::invalid(message));
        }
        let input = prehash_password(password);
        let hash = self.run_in_turn(|| bcrypt::hash(input, BCRYPT_COST).map_err(ServiceError::internal));
        Ok(Verifier::Password(hash.await?))
    }

    /// Returns whether `password` has `hash`. It takes the same time without one.
    async fn verify_password(
        &self,
        password: &str,
        hash: Option<&str>,
        counters: Vec<Counter>,
    ) -> Result<bool, ServiceError> {
        check_attempts(&self.attempts, &counters)?;
        let is_known = matches!(counters[..], [Counter::KnownDevice(_)]);
        let permit = (!is_known).then(|| self.waiting_attempts.try_acquire()).transpose();
        let _permit =
            permit.map_err(|_| ServiceError::new(ErrorCode::Overloaded, "too many sign-ins are waiting; try again"))?;
        let shared_permit = match self.shared_limiter.get().filter(|_| !is_known) {
            Some(limiter) => {
                let limiter = limiter.lock().await;
                Some(limiter().await)
            }
            None => None,
        };
        let (input, hash, attempts) = (prehash_password(password), hash.map(String::from), self.attempts.clone());
        self.run_in_turn(move || {
            let _shared_permit = shared_permit;
            check_attempts(&attempts, &counters)?;
            let result = match hash {
                Some(hash) => bcrypt::verify(input, &hash),
                None => bcrypt::hash(input, BCRYPT_COST).map(|_| false),
            };
            let is_match = result.map_err(ServiceError::internal)?;
            if !is_match {
                lock_mutex(&attempts).add_failure(&counters, Instant::now());
            }
            Ok(is_match)
        })
        .await
    }
}

impl Service {
    /// Makes each sign-in from an unknown browser wait for `limiter`.
    pub fn set_hash_limiter(&self, limiter: HashLimiter) {
        self.authenticator.passwords.shared_limiter.get_or_init(|| limiter.into());
    }

    /// Starts a session for a client at `address`.
    pub async fn sign_in(&self, request: SignInRequest, address: IpAddr) -> Result<Session, ServiceError> {
        let (key, settings) = (get_login_key(&request.name), self.local_settings.get());
        let login = iter_logins(&settings, self.identity.get_signing_key())
            .find(|(login, _)| get_login_key(&login.name) == key);
        let hash = login.and_then(|(_, credential)| get_password_hash(credential));
        let is_own_key =
            |(hash, given): (&str, String)| derive_device_key(hash).as_bytes().ct_eq(given.as_bytes()).into();
        let counters = match hash.zip(request.device_key).is_some_and(is_own_key) {
            true => vec![Counter::KnownDevice(key)],
            false => vec![Counter::from_address(address), Counter::Name(Digest::compute(&[key.as_bytes()]))],
        };
        let is_match = self.authenticator.passwords.verify_password(&request.password, hash, counters).await?;
        let Some((login, credential)) = login.filter(|_| is_match) else {
            self.check_recovered_logins().await?;
            tracing::warn!(%address, login = login.map(|(login, _)| &login.name), "a sign-in has failed");
            return Err(ServiceError::new(ErrorCode::Unauthorized, "the name or the password is wrong"));
        };
        let session = start_session(login.name.clone(), credential.clone());
        self.authenticate_token(&session.token).await?;
        Ok(session)
    }

    /// Sets the password of a login, and starts a session. No limit applies, because nobody can guess either proof.
    pub async fn set_up_password(&self, request: SetupRequest) -> Result<Session, ServiceError> {
        let SetupRequest { setup_token, recovery_phrase, name, password } = request;
        let link = match (setup_token, recovery_phrase) {
            (Some(token), None) => Some(Verifier::SetupToken(hash_token(&token))),
            (None, Some(text)) => {
                let phrase: RecoveryPhrase = text.parse().map_err(ServiceError::invalid)?;
                if phrase.to_identity().get_signing_key() != self.identity.get_signing_key() {
                    let message = "the recovery phrase is not that of this firm's current key";
                    return Err(ServiceError::new(ErrorCode::Unauthorized, message));
                }
                self.check_key_accepted().await?;
                None
            }
            _ => return Err(ServiceError::invalid("give either setup_token or recovery_phrase")),
        };
        let mut author = name.clone();
        if let Some(link) = &link {
            let settings = self.local_settings.get();
            let (login, credential) = find_link(&settings, self.identity.get_signing_key(), link)?;
            self.check_restore(credential.issued_at).await?;
            author.clone_from(&login.name);
        }
        let values = [("name", name.as_str()), ("proof", if link.is_some() { "link" } else { "recovery phrase" })];
        let record = AuditRecord::new(author, "POST /v1/setup", values);
        let verifier = self.authenticator.passwords.hash_password(&password).await?;
        let update = self.update_logins(None, move |settings, signing_key| {
            let (old_name, role) = match &link {
                Some(link) => find_link(settings, signing_key, link).map(|(login, _)| (&login.name, login.role))?,
                None => check_owner_name(settings, &name).map(|()| (&name, Role::Owner))?,
            };
            let old_key = get_login_key(old_name);
            let name = match role {
                Role::Owner => name,
                _ if old_key == get_login_key(&name) => old_name.clone(),
                _ => return Err(ServiceError::invalid(format!("name must be {old_name:?}, as the owner has chosen"))),
            };
            drop((settings.logins.remove(&old_key), settings.credentials.remove(&old_key)));
            let key = insert_login(settings, Login { name, role, kind: LoginKind::Person })?;
            Ok(replace_password(settings, key, verifier, signing_key))
        });
        self.run_audited(record, update, Result::is_err).await
    }

    /// Returns the key of the login of `caller`, and the hash of the `password` that it gets with the firm's next key.
    pub(crate) async fn hash_next_password(
        &self,
        caller: &Caller,
        password: &str,
    ) -> Result<(String, Verifier), ServiceError> {
        caller.session_id.ok_or_else(|| ServiceError::invalid("a token has no password"))?;
        Ok((get_login_key(&caller.name), self.authenticator.passwords.hash_password(password).await?))
    }

    /// Replaces the password of `caller`, and all of its sessions by a new one.
    pub async fn change_password(&self, caller: Caller, change: PasswordChange) -> Result<Session, ServiceError> {
        let hash = caller.credential.as_ref().and_then(get_password_hash);
        let hash = hash.ok_or_else(|| ServiceError::invalid("a token has no password"))?;
        let (key, passwords) = (get_login_key(&caller.name), &self.authenticator.passwords);
        let counters = vec![Counter::KnownDevice(key.clone())];
        if !passwords.verify_password(&change.current_password, Some(hash), counters).await? {
            return Err(ServiceError::invalid("current_password is wrong"));
        }
        let verifier = passwords.hash_password(&change.password).await?;
        let apply_change = |settings: &mut _, signing_key| Ok(replace_password(settings, key, verifier, signing_key));
        let record = AuditRecord::new(caller.name.to_string(), "PUT /v1/password", []);
        self.run_audited(record, self.update_logins(Some(caller), apply_change), Result::is_err).await
    }
}

fn check_attempts(attempts: &Mutex<Attempts>, counters: &[Counter]) -> Result<(), ServiceError> {
    let delay = lock_mutex(attempts).get_delay(counters, Instant::now());
    if delay.is_zero() {
        return Ok(());
    }
    let message = format!("too many attempts have failed; try again in {} s", delay.as_secs() + 1);
    Err(ServiceError::new(ErrorCode::TooManyAttempts, message))
}

fn find_link<'a>(
    settings: &'a LocalSettings,
    signing_key: PublicKey,
    link: &Verifier,
) -> Result<(&'a Login, &'a Credential), ServiceError> {
    let found = iter_logins(settings, signing_key).find(|(_, other)| other.verifier == *link && is_open_link(other));
    let message = "the link is used, expired or replaced; sign in with your password, or ask for a new link";
    found.ok_or_else(|| ServiceError::new(ErrorCode::Unauthorized, message))
}

/// Fails unless the recovery phrase may set a password for `name`: it is a person who is an owner, or the first one.
fn check_owner_name(settings: &LocalSettings, name: &str) -> Result<(), ServiceError> {
    let is_owner = |login: &&Login| login.role == Role::Owner && login.kind == LoginKind::Person;
    let owner_names = Vec::from_iter(settings.logins.values().filter(is_owner).map(|login| &login.name));
    let message = match settings.logins.get(&get_login_key(name)) {
        Some(login) if is_owner(&login) => return Ok(()),
        None if owner_names.is_empty() => return Ok(()),
        _ if owner_names.is_empty() => format!("name {name:?} belongs to another login"),
        _ => format!("no owner has the login name {name:?}; the owners are {owner_names:?}"),
    };
    Err(ServiceError::new(ErrorCode::Conflict, message))
}

/// Gives the password hash `verifier` to the login with `key`, and starts a session.
fn replace_password(settings: &mut LocalSettings, key: String, verifier: Verifier, signing_key: PublicKey) -> Session {
    let credential = Credential { verifier, issued_at: settings.read_issue_time(), signing_key };
    let session = start_session(settings.logins[&key].name.clone(), credential.clone());
    settings.credentials.insert(key, credential);
    session
}

fn start_session(name: String, credential: Credential) -> Session {
    let (token, now) = (generate_token(), read_wall_clock());
    let device_key = get_password_hash(&credential).map(derive_device_key).unwrap_or_default();
    lock_mutex(&SESSIONS).add_session(hash_token(&token), credential, now);
    Session { name, token, expires_at: to_timestamp(now + SESSION_LIFETIME), device_key }
}

fn get_password_hash(credential: &Credential) -> Option<&str> {
    if let Verifier::Password(hash) = &credential.verifier { Some(hash) } else { None }
}

/// The salt in `hash` is secret, so the result tells nothing about the password.
fn derive_device_key(hash: &str) -> String {
    hex::encode(Digest::compute(&[b"sinbrook device 1", hash.as_bytes()]).0)
}

/// Returns the input of bcrypt, which would ignore all but 72 bytes of `password`.
fn prehash_password(password: &str) -> String {
    hex::encode(Digest::compute(&[b"sinbrook password 1", String::from_iter(password.nfkc()).as_bytes()]).0)
}
