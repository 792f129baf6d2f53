//! The named logins of a firm. See `journal/logins.md`.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Digest, PublicKey, Time};
use utoipa::ToSchema;

/// What a login may do. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads the firm's data.
    ReadOnly,
    /// Issues documents and imports files.
    Clerk,
    /// Sets limits and terms, manages logins, and can read the firm's private key.
    Owner,
}

/// Who uses a login.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LoginKind {
    /// A person, with a password.
    #[default]
    Person,
    /// A program, with a bearer token.
    Token,
}

/// What the owner has decided about a login.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Login {
    /// The name in the owner's spelling.
    pub name: String,
    /// What it may do.
    pub role: Role,
    /// Who uses it.
    pub kind: LoginKind,
}

/// The proof of a login. It is a record of its own, so that a password change on an old disk cannot undo a revocation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credential {
    /// What the node compares.
    pub verifier: Verifier,
    /// The wall clock when it was made.
    pub issued_at: Time,
    /// The firm's key at that time. A replacement of the key makes the credential invalid.
    pub signing_key: PublicKey,
}

/// The hash of a secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verifier {
    /// The bcrypt hash of a password.
    Password(String),
    /// The hash of the token in a link that sets a password.
    SetupToken(Digest),
    /// The hash of a bearer token.
    ApiToken(Digest),
}
