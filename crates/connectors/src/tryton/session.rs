//! Tryton's JSON-RPC.

use std::net::IpAddr;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::civil::Date;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use sinbrook_protocol::Amount;
use ureq::Agent;
use ureq::http::Uri;

use super::TrytonSettings;
use crate::{ConnectorError, OutboundPolicy, Result};

const REQUEST_TIMEOUT: Duration = Duration::from_mins(2);
const MAX_RESPONSE_BYTES: u64 = 64 << 20;
const MAX_ERROR_LENGTH: usize = 400;

pub(super) struct Session {
    agent: Agent,
    url: String,
    /// The value of the header `Authorization`, which is empty before the login.
    authorization: String,
    /// What no error may have, although a server could echo it.
    secrets: Vec<String>,
    pub user_id: u64,
    /// The user's preferences, with its company.
    pub context: Value,
}

pub(super) fn encode_date(date: Date) -> Value {
    json!({"__class__": "date", "year": date.year(), "month": date.month(), "day": date.day()})
}

/// Replaces Tryton's decimals and dates by their text, and removes the dot after the name of a related record.
fn simplify_value(value: Value) -> Value {
    match value {
        Value::Object(_) if value["__class__"] == "Decimal" => {
            match value["decimal"].as_str().map(Amount::parse_with_decimal_point) {
                Some(Ok(amount)) => amount.to_string().into(),
                _ => value["decimal"].clone(),
            }
        }
        Value::Object(_) if value["__class__"] == "date" => {
            let [year, month, day] = ["year", "month", "day"].map(|name| value[name].as_u64().unwrap_or_default());
            format!("{year:04}-{month:02}-{day:02}").into()
        }
        Value::Object(fields) => fields
            .into_iter()
            .map(|(name, value)| (name.trim_end_matches('.').to_owned(), simplify_value(value)))
            .collect(),
        Value::Array(items) => items.into_iter().map(simplify_value).collect(),
        value => value,
    }
}

impl Session {
    pub fn log_in(settings: &TrytonSettings, policy: &OutboundPolicy) -> Result<Self> {
        let TrytonSettings { url, user, password, .. } = settings;
        let is_encrypted_or_local = |uri: Uri| match (uri.scheme_str(), uri.host().unwrap_or_default()) {
            (Some("http"), host) => {
                host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
            }
            (scheme, _) => scheme == Some("https"),
        };
        if url.contains(['@', '?', '#']) || !url.parse().is_ok_and(is_encrypted_or_local) {
            return Err(ConnectorError(
                "url must have the form https://SERVER/DATABASE, or http:// on this computer".into(),
            ));
        }
        let mut session = Self {
            agent: policy.build_agent(),
            url: format!("{}/rpc/", url.trim_end_matches('/')),
            authorization: String::new(),
            secrets: Vec::from_iter((!password.is_empty()).then(|| password.clone())),
            user_id: 0,
            context: json!({}),
        };
        let login: Value = session.call("common.db.login", json!([user, {"password": password}]))?;
        let (user_id, token): (u64, String) = serde_json::from_value(json!([login[0], login[1]]))?;
        let credentials = BASE64_STANDARD.encode(format!("{user}:{user_id}:{token}"));
        (session.user_id, session.authorization) = (user_id, format!("Session {credentials}"));
        session.secrets.extend([token, credentials]);
        session.context = session.call("model.res.user.get_preferences", json!([true, {}]))?;
        Ok(session)
    }

    pub fn call<T: DeserializeOwned>(&self, method: &str, parameters: Value) -> Result<T> {
        let send_request = || -> std::result::Result<T, Box<dyn std::error::Error>> {
            let config = self.agent.post(&self.url).content_type("application/json").config();
            let mut request = config.http_status_as_error(false).timeout_global(Some(REQUEST_TIMEOUT)).build();
            if !self.authorization.is_empty() {
                request = request.header("authorization", &self.authorization);
            }
            let mut response = request.send(json!({"id": 1, "method": method, "params": parameters}).to_string())?;
            match response.status().as_u16() {
                200 => {}
                401 => return Err("the user or the password is refused".into()),
                _ => return Err(format!("HTTP {}", response.status()).into()),
            }
            let mut body: Value =
                serde_json::from_slice(&response.body_mut().with_config().limit(MAX_RESPONSE_BYTES).read_to_vec()?)?;
            if let Some(error) = body.get("error") {
                // A user error has its message in a list, and any other is followed by a traceback.
                return Err(error[1][0].as_str().or(error[0].as_str()).unwrap_or("unknown error").into());
            }
            Ok(serde_json::from_value(simplify_value(body.get_mut("result").ok_or("no result")?.take()))?)
        };
        send_request().map_err(|error| {
            let cause = self.secrets.iter().fold(error.to_string(), |text, secret| text.replace(secret, "***"));
            ConnectorError(format!("Tryton's {method} failed: {cause:.MAX_ERROR_LENGTH$}"))
        })
    }

    /// Calls `method` of `model` with the context.
    pub fn call_model<T: DeserializeOwned>(&self, model: &str, method: &str, parameters: &[Value]) -> Result<T> {
        self.call(&format!("model.{model}.{method}"), parameters.iter().chain([&self.context]).cloned().collect())
    }

    /// Returns the `fields`, which spaces separate, of all records of `model` in `domain`.
    pub fn list_records<T: DeserializeOwned>(&self, model: &str, domain: Value, fields: &str) -> Result<Vec<T>> {
        let parameters = [domain, 0.into(), Value::Null, json!([["id", "ASC"]]), fields.split_whitespace().collect()];
        self.call_model(model, "search_read", &parameters)
    }

    /// Returns `field` of the record of `model` in `domain` that has its lowest or, with `DESC`, its highest value.
    pub fn find_value<T: DeserializeOwned>(
        &self,
        model: &str,
        domain: Value,
        [field, order]: [&str; 2],
    ) -> Result<Option<T>> {
        let parameters = [domain, 0.into(), 1.into(), json!([[field, order]]), json!([field])];
        let records: Value = self.call_model(model, "search_read", &parameters)?;
        Ok(serde_json::from_value(records[0][field].clone())?)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if !self.authorization.is_empty() {
            self.call::<Value>("common.db.logout", json!([])).ok();
        }
    }
}
