//! What an owner does with logins: add, list, change, reset and revoke.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::{PublicKey, Signer};
use sinbrook_store::config::generate_token;
use sinbrook_store::config::load_identity;
use sinbrook_store::database::Store;
use sinbrook_store::local_settings::{Credential, LocalSettings, Login, LoginKind, Role, Verifier};
use utoipa::ToSchema;

use super::{CONFIG_TOKEN_NAMES, Caller, get_login_key, hash_token, iter_logins};
use crate::{ErrorCode, Service, ServiceError};

const SETUP_TOKEN_LIFETIME: Duration = Duration::from_hours(7 * 24);
/// A restored node suspends what precedes its first start, so its first link is dated this far ahead.
const FIRST_START_MARGIN: Duration = Duration::from_mins(10);
const MAX_LOGIN_COUNT: usize = 200;
const MAX_NAME_CHARACTERS: usize = 64;
/// The name that the page proposes to the first owner.
const FIRST_OWNER_NAME: &str = "owner";

/// A login to add.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoginRequest {
    /// Up to 64 letters, digits, spaces and `.-_@'+`. Letter case does not count.
    pub name: String,
    /// What it may do.
    pub role: Role,
    /// The default is `person`.
    #[serde(default)]
    pub kind: LoginKind,
}

/// Whether a login can be used.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LoginState {
    /// It has a password or a token.
    Active,
    /// Its link has not been used yet.
    Invited,
    /// Its link has expired, or a new key or a confirmed restore has ended its password or token.
    NeedsReset,
}

/// A named login.
#[derive(Serialize, ToSchema)]
pub struct LoginItem {
    /// No other login has it, in any letter case.
    pub name: String,
    role: Role,
    kind: LoginKind,
    state: LoginState,
}

/// A login with its new secret, which the node does not store.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct IssuedLogin {
    /// The name of the login.
    pub name: String,
    /// The bearer token of a program, or a person's `setup_token`.
    pub secret: String,
    /// For a person, the part of the link that follows the page's URL. It sets a password once, within 7 days.
    pub link_fragment: Option<String>,
}

impl Service {
    /// Returns the named logins in the order of their names.
    pub fn list_logins(&self) -> Vec<LoginItem> {
        let (settings, signing_key) = (self.local_settings.get(), self.identity.get_signing_key());
        let describe_login = |(key, Login { name, role, kind }): (&String, &Login)| {
            let state = match settings.credentials.get(key).filter(|credential| credential.signing_key == signing_key) {
                Some(credential) if is_open_link(credential) => LoginState::Invited,
                None | Some(Credential { verifier: Verifier::SetupToken(_), .. }) => LoginState::NeedsReset,
                Some(_) => LoginState::Active,
            };
            LoginItem { name: name.clone(), role: *role, kind: *kind, state }
        };
        settings.logins.iter().map(describe_login).collect()
    }

    /// Adds a login, and returns its token or link.
    pub async fn add_login(&self, caller: Caller, request: LoginRequest) -> Result<IssuedLogin, ServiceError> {
        let LoginRequest { name, role, kind } = request;
        self.update_logins(Some(caller), move |settings, signing_key| {
            let key = insert_login(settings, Login { name, role, kind })?;
            Ok(issue_secret(settings, key, signing_key))
        })
        .await
    }

    /// Ends the password, sessions, link or token of login `name`, and returns a new link or token.
    pub async fn reset_login(&self, caller: Caller, name: String) -> Result<IssuedLogin, ServiceError> {
        self.update_logins(Some(caller), move |settings, signing_key| {
            Ok(issue_secret(settings, find_login_key(settings, &name)?, signing_key))
        })
        .await
    }

    /// Gives `role` to login `name`, or revokes it without one. An owner who cannot do so to itself is never the last to go.
    pub async fn set_role(&self, caller: Caller, name: String, role: Option<Role>) -> Result<(), ServiceError> {
        if caller.credential.is_some() && get_login_key(&caller.name) == get_login_key(&name) {
            return Err(ServiceError::new(
                ErrorCode::Conflict,
                "only another owner can change or revoke your own login",
            ));
        }
        self.update_logins(Some(caller), move |settings, _| {
            let key = find_login_key(settings, &name)?;
            match role {
                Some(role) => drop(settings.logins.entry(key).and_modify(|login| login.role = role)),
                None => drop((settings.logins.remove(&key), settings.credentials.remove(&key))),
            }
            Ok(())
        })
        .await
    }
}

/// Returns a link for the first owner of the stopped node in `data_directory`, which replaces an earlier one. It fails
/// once any login has a password, because an invitation is enough to ask a host for this link.
pub fn create_owner_link(data_directory: &Path) -> Result<IssuedLogin, ServiceError> {
    let signing_key = load_identity(data_directory)?.get_signing_key();
    let mut store = Store::open(data_directory)?;
    let mut settings = LocalSettings::read(&store.open_reader()?)?;
    if iter_logins(&settings, signing_key).any(|(_, credential)| matches!(credential.verifier, Verifier::Password(_))) {
        return Err(ServiceError::new(ErrorCode::Conflict, "the firm is set up already; sign in on its page"));
    }
    let login = Login { name: FIRST_OWNER_NAME.into(), role: Role::Owner, kind: LoginKind::Person };
    settings.logins.insert(FIRST_OWNER_NAME.into(), login);
    settings.needs_phrase = true;
    let issued = issue_secret(&mut settings, FIRST_OWNER_NAME.into(), signing_key);
    if store.open_reader()?.is_restored()? {
        settings
            .credentials
            .entry(FIRST_OWNER_NAME.into())
            .and_modify(|link| link.issued_at = link.issued_at + FIRST_START_MARGIN);
    }
    settings.save(&mut store)?;
    Ok(issued)
}

pub(super) fn is_open_link(credential: &Credential) -> bool {
    matches!(credential.verifier, Verifier::SetupToken(_))
        && read_wall_clock() < credential.issued_at + SETUP_TOKEN_LIFETIME
}

/// Adds `login` unless its name is malformed or in use, and returns its key.
pub(super) fn insert_login(settings: &mut LocalSettings, login: Login) -> Result<String, ServiceError> {
    let (name, key) = (login.name.trim(), get_login_key(&login.name));
    let is_allowed = |character: char| character.is_alphanumeric() || " .-_@'+".contains(character);
    if !name.starts_with(char::is_alphanumeric)
        || !name.chars().all(is_allowed)
        || name.chars().count() > MAX_NAME_CHARACTERS
    {
        return Err(ServiceError::invalid(format!(
            "name must have 1 to {MAX_NAME_CHARACTERS} letters, digits, spaces and .-_@'+, and start with a letter or digit"
        )));
    } else if settings.logins.contains_key(&key) || CONFIG_TOKEN_NAMES.contains(&key.as_str()) {
        return Err(ServiceError::new(ErrorCode::Conflict, format!("name {name:?} belongs to another login")));
    } else if settings.logins.len() >= MAX_LOGIN_COUNT {
        return Err(ServiceError::invalid(format!("the firm has the maximum of {MAX_LOGIN_COUNT} logins; revoke one")));
    }
    settings.logins.insert(key.clone(), Login { name: name.into(), ..login });
    Ok(key)
}

fn find_login_key(settings: &LocalSettings, name: &str) -> Result<String, ServiceError> {
    let key = Some(get_login_key(name)).filter(|key| settings.logins.contains_key(key));
    key.ok_or_else(|| ServiceError::new(ErrorCode::NotFound, format!("there is no login {name:?}")))
}

/// Replaces the credential of the login with `key`.
fn issue_secret(settings: &mut LocalSettings, key: String, signing_key: PublicKey) -> IssuedLogin {
    let (Login { name, kind, .. }, secret) = (settings.logins[&key].clone(), generate_token());
    let (verifier, link_fragment) = match kind {
        LoginKind::Token => (Verifier::ApiToken(hash_token(&secret)), None),
        LoginKind::Person => {
            let pairs = serde_urlencoded::to_string([("setup", &secret), ("name", &name)]).expect("both are strings");
            (Verifier::SetupToken(hash_token(&secret)), Some(format!("#{pairs}")))
        }
    };
    settings.credentials.insert(key, Credential { verifier, issued_at: settings.read_issue_time(), signing_key });
    IssuedLogin { name, secret, link_fragment }
}
