//! Where a firm's notifications go.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A route for notifications. A firm has at most one of each kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum NotificationChannel {
    /// A `POST` request with JSON for each notification.
    Webhook {
        /// A hosted firm needs `https`.
        url: String,
        /// The key of the HMAC-SHA256 of the body, which the header `Sinbrook-Signature` has in hexadecimal.
        secret: Option<String>,
    },
    /// A message in plain text, through the firm's own mail server.
    Email {
        /// `smtps://HOST` for TLS, or `smtp://HOST` for STARTTLS, each with an optional `:PORT`.
        server: String,
        /// The login at that server, which a hosted firm needs. Without one, `smtp` to this computer has no TLS.
        username: Option<String>,
        /// Its password.
        secret: Option<String>,
        /// The sender's address.
        from: String,
        /// The recipients' addresses, separated by commas.
        to: String,
    },
}

impl NotificationChannel {
    /// Returns `kind`, as JSON has it.
    pub fn get_kind(&self) -> &'static str {
        if matches!(self, Self::Webhook { .. }) { "webhook" } else { "email" }
    }

    /// Returns the channel as it may be shown.
    pub fn remove_secret(mut self) -> Self {
        let (Self::Webhook { secret, .. } | Self::Email { secret, .. }) = &mut self;
        *secret = None;
        self
    }
}
