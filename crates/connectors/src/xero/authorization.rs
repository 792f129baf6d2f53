//! Xero's OAuth 2 flow with PKCE (RFC 7636), and the rotation of its tokens.

use std::collections::HashMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use sinbrook_formats::numbers::hash_text;
use sinbrook_formats::table::is_equal_ignoring_case;
use sinbrook_platform::random::generate_random_bytes;
use utoipa::ToSchema;

use super::XeroSettings;
use super::session::{Session, Tenant, Tokens, build_url};
use crate::{ConnectorError, OutboundPolicy, Result};

/// Xero accepts HTTP only for `localhost`. Nothing listens there: the owner copies the URL, which also works for a node
/// on another computer. The code in it is useless without the verifier.
const REDIRECT_URI: &str = "http://localhost/sinbrook";
const SCOPES: &str = "offline_access accounting.settings.read accounting.contacts.read accounting.invoices.read \
                      accounting.payments accounting.banktransactions";

/// A sign-in to Xero that the owner has to complete in a browser.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct XeroAuthorization {
    /// The page of the sign-in.
    pub url: String,
    /// The secret for the connector's settings.
    pub code_verifier: String,
}

/// The result of a sign-in.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Grant {
    pub tokens: Tokens,
    pub tenant: Tenant,
}

impl XeroAuthorization {
    /// Starts a sign-in for the app `client_id`. It opens no connection, and stores nothing.
    pub fn new(client_id: &str) -> Result<Self> {
        let code_verifier = BASE64_URL_SAFE_NO_PAD.encode(generate_random_bytes::<32>());
        let query = [
            ("response_type", "code"),
            ("client_id", client_id),
            ("redirect_uri", REDIRECT_URI),
            ("scope", SCOPES),
            ("state", &hash_text(&code_verifier)),
            ("code_challenge", &BASE64_URL_SAFE_NO_PAD.encode(Sha256::digest(&code_verifier))),
            ("code_challenge_method", "S256"),
        ];
        Ok(Self { url: build_url("login", "identity/connect/authorize", &query)?, code_verifier })
    }
}

impl XeroSettings {
    /// Redeems the code in `redirect_url`, and selects the organisation.
    pub(crate) fn redeem_code(&mut self, policy: &OutboundPolicy) -> Result<()> {
        let (url, verifier) = (std::mem::take(&mut self.redirect_url), std::mem::take(&mut self.code_verifier));
        let query = url.trim().split(['?', '#']).nth(1).unwrap_or_default();
        let query: HashMap<String, String> = serde_urlencoded::from_str(query).unwrap_or_default();
        if let Some(error) = query.get("error") {
            return Err(ConnectorError(format!("the sign-in to Xero has failed: {error:?}")));
        }
        let Some(code) = query.get("code").filter(|_| query.get("state") == Some(&hash_text(&verifier))) else {
            return Err(ConnectorError(format!(
                "redirect_url must be the whole address at which this sign-in has ended; it starts with {REDIRECT_URI}?"
            )));
        };
        let form = [
            ("grant_type", "authorization_code"),
            ("client_id", &self.client_id),
            ("code", code),
            ("redirect_uri", REDIRECT_URI),
            ("code_verifier", &verifier),
        ];
        let tokens: Tokens = Session::new(policy, None, None).request_tokens(&form)?;
        let mut tenants: Vec<Tenant> = Session::new(policy, Some(&tokens), None).list_connections()?;
        tenants.retain(|tenant| tenant.tenant_type == "ORGANISATION");
        let is_selected = |tenant: &&Tenant| {
            let mut names = tenant.tenant_name.iter().chain([&tenant.tenant_id]);
            self.organisation.as_ref().is_none_or(|selected| names.any(|name| is_equal_ignoring_case(name, selected)))
        };
        let [tenant] = Vec::from_iter(tenants.iter().filter(is_selected))[..] else {
            let labels = Vec::from_iter(tenants.iter().map(Tenant::format_label));
            return Err(ConnectorError(format!("set organisation to the name or the id of one of {labels:?}")));
        };
        self.grant = Some(Grant { tenant: tenant.clone(), tokens });
        Ok(())
    }

    /// Replaces both tokens. Xero accepts the old refresh token for another 30 minutes, which covers a lost response.
    pub(crate) fn refresh_tokens(&mut self, policy: &OutboundPolicy) -> Result<()> {
        let Grant { tokens, tenant } = self.get_grant()?.clone();
        let form =
            [("grant_type", "refresh_token"), ("client_id", &self.client_id), ("refresh_token", &tokens.refresh_token)];
        self.grant = Some(Grant { tokens: Session::new(policy, Some(&tokens), None).request_tokens(&form)?, tenant });
        Ok(())
    }

    pub(super) fn get_grant(&self) -> Result<&Grant> {
        self.grant.as_ref().ok_or_else(|| ConnectorError("the connector has no tokens; connect Xero again".into()))
    }
}

impl Tenant {
    pub fn format_label(&self) -> String {
        format!("{} ({})", self.tenant_name.as_deref().unwrap_or_default(), self.tenant_id)
    }
}
