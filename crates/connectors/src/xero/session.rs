//! Xero's HTTP API: paging, rate limits and errors.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sinbrook_formats::numbers::hash_text;
use sinbrook_platform::clock::read_uptime;
use ureq::Agent;
use ureq::http::{Method, Request};

use crate::{ConnectorError, OutboundPolicy, Result};

/// Replaces the origins of all of Xero's hosts.
const ORIGIN_VARIABLE: &str = "SINBROOK_XERO_ORIGIN";
const REQUEST_TIMEOUT: Duration = Duration::from_mins(1);
/// Covers the limit per minute. The daily limit ends the run.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(65);
const MAX_ATTEMPT_COUNT: usize = 4;
const MAX_RESPONSE_BYTES: u64 = 64 << 20;
const MAX_ERROR_LENGTH: usize = 400;
const PAGE_SIZE: &str = "1000";
/// An import has at most 200,000 documents.
const MAX_RECORD_COUNT: usize = 200_000;

/// Returns the URL of `path` on Xero's `host`. Tests run debug builds, which therefore have no default origin.
pub(super) fn build_url(host: &str, path: &str, query: &[(&str, &str)]) -> Result<String> {
    let default_origin = (!cfg!(debug_assertions)).then(|| format!("https://{host}.xero.com"));
    let origin = std::env::var(ORIGIN_VARIABLE).ok().or(default_origin);
    let origin =
        origin.ok_or_else(|| ConnectorError(format!("a debug build needs {ORIGIN_VARIABLE} to reach Xero")))?;
    Ok(format!("{origin}/{path}?{}", encode_form(query)).trim_end_matches('?').into())
}

fn encode_form(pairs: &[(&str, &str)]) -> String {
    serde_urlencoded::to_string(pairs).expect("pairs of strings have an encoding")
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Pagination {
    page_count: usize,
    item_count: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Tokens {
    pub access_token: String,
    pub refresh_token: String,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Tenant {
    pub tenant_id: String,
    pub tenant_type: String,
    pub tenant_name: Option<String>,
}

pub(super) struct Session {
    agent: Agent,
    tokens: Option<Tokens>,
    tenant_id: Option<String>,
}

/// Returns the messages in the `body` of a refusal.
fn describe_refusal(body: &[u8]) -> String {
    let body: Value = serde_json::from_slice(body).unwrap_or_default();
    let elements = body["Elements"].as_array().into_iter().flatten();
    let errors = elements.filter_map(|element| element["ValidationErrors"].as_array()).flatten();
    let messages = BTreeSet::from_iter(errors.filter_map(|error| error["Message"].as_str()));
    match ["error", "Message", "Detail"].iter().find_map(|name| body[name].as_str()) {
        Some("invalid_grant") => "the sign-in has expired or is revoked; connect Xero again".into(),
        Some(message) if messages.is_empty() => message.into(),
        _ => Vec::from_iter(messages).join("; "),
    }
}

impl Session {
    pub fn new(policy: &OutboundPolicy, tokens: Option<&Tokens>, tenant: Option<&Tenant>) -> Self {
        let tenant_id = tenant.map(|tenant| tenant.tenant_id.clone());
        Self { agent: policy.build_agent(), tokens: tokens.cloned(), tenant_id }
    }

    /// Sends `request`, and again after each `Retry-After`. No attempt starts after the uptime `deadline`.
    fn send_request<T: DeserializeOwned>(&self, request: &Request<String>, deadline: Duration) -> Result<T> {
        let send_attempts = || -> std::result::Result<T, Box<dyn std::error::Error>> {
            for _ in 0..MAX_ATTEMPT_COUNT {
                if read_uptime() > deadline {
                    return Err("the reading that it depends on has expired; the next run continues".into());
                }
                let config = self.agent.configure_request(request.clone()).http_status_as_error(false);
                let mut response = self.agent.run(config.timeout_global(Some(REQUEST_TIMEOUT)).build())?;
                let body = response.body_mut().with_config().limit(MAX_RESPONSE_BYTES).read_to_vec()?;
                match response.status().as_u16() {
                    // The parser's message could quote a new token.
                    200 => return serde_json::from_slice(&body).map_err(|_| "unexpected response".into()),
                    429 => {}
                    status => return Err(format!("HTTP {status}: {}", describe_refusal(&body)).into()),
                }
                // The limit of concurrent calls has no such header.
                let seconds = response.headers().get("retry-after").and_then(|value| value.to_str().ok()?.parse().ok());
                match Duration::from_secs(seconds.unwrap_or(1)) {
                    delay if delay <= MAX_RETRY_DELAY => std::thread::sleep(delay),
                    delay => return Err(format!("the rate limit ends in {} seconds", delay.as_secs()).into()),
                }
            }
            Err(format!("the rate limit has refused {MAX_ATTEMPT_COUNT} attempts").into())
        };
        send_attempts().map_err(|error| {
            let secrets = self.tokens.iter().flat_map(|tokens| [&tokens.access_token, &tokens.refresh_token]);
            let cause = secrets.fold(error.to_string(), |text, secret| text.replace(secret, "***"));
            let (method, path) = (request.method(), request.uri().path());
            ConnectorError(format!("Xero's {method} {path} failed: {cause:.MAX_ERROR_LENGTH$}"))
        })
    }

    fn build_request(
        &self,
        method: Method,
        path: &str,
        query: &[(&str, &str)],
    ) -> Result<ureq::http::request::Builder> {
        let request = Request::builder().method(method).uri(build_url("api", path, query)?);
        let authorization =
            self.tokens.iter().map(|tokens| ("authorization", format!("Bearer {}", tokens.access_token)));
        let headers = authorization.chain(self.tenant_id.iter().map(|id| ("xero-tenant-id", id.clone())));
        Ok(headers
            .fold(request.header("accept", "application/json"), |request, (name, value)| request.header(name, value)))
    }

    pub fn request_tokens(&self, form: &[(&str, &str)]) -> Result<Tokens> {
        let request = Request::post(build_url("identity", "connect/token", &[])?);
        let request = request.header("content-type", "application/x-www-form-urlencoded");
        self.send_request(&request.body(encode_form(form))?, Duration::MAX)
    }

    pub fn list_connections(&self) -> Result<Vec<Tenant>> {
        self.send_request(&self.build_request(Method::GET, "connections", &[])?.body(String::new())?, Duration::MAX)
    }

    /// Returns the fields of one response of the accounting API.
    pub fn get_resource(&self, path: &str, query: &[(&str, &str)]) -> Result<Value> {
        let request = self.build_request(Method::GET, &format!("api.xro/2.0/{path}"), query)?;
        self.send_request(&request.body(String::new())?, Duration::MAX)
    }

    /// Returns the records of `resource` that match `filters`, in the order of their ids. Returns `None` if their count
    /// is not the one that each page has stated, so the list has changed in between.
    pub fn list_records<T: DeserializeOwned>(
        &self,
        resource: &str,
        filters: &[(&str, &str)],
    ) -> Result<Option<Vec<T>>> {
        let (id_field, mut records) = (format!("{}ID", resource.trim_end_matches('s')), Vec::new());
        let (mut item_counts, mut ids) = (BTreeSet::new(), BTreeSet::new());
        for page in 1.. {
            let paging = [("order", &*id_field), ("pageSize", PAGE_SIZE), ("page", &page.to_string())];
            let response = self.get_resource(resource, &[filters, &paging].concat())?;
            let Pagination { page_count, item_count } = Pagination::deserialize(&response["pagination"])?;
            let items = response[resource].as_array().map_or(&[][..], Vec::as_slice);
            if item_count.max(records.len()) > MAX_RECORD_COUNT {
                return Err(ConnectorError(format!("Xero lists over {MAX_RECORD_COUNT} {resource}")));
            }
            item_counts.insert(item_count);
            for item in items {
                ids.insert(String::deserialize(&item[&id_field])?);
                records.push(T::deserialize(item)?);
            }
            if page >= page_count || items.is_empty() {
                break;
            }
        }
        Ok((item_counts == BTreeSet::from([ids.len()]) && ids.len() == records.len()).then_some(records))
    }

    /// Creates `records` at `path`, unless the uptime is past `deadline`. For 6 minutes, Xero executes no other request
    /// with the same `key`, at any path. Its keys belong to the app, which the peer's organisation may use too.
    pub fn create_records(&self, path: &str, records: &[Value], key: &str, deadline: Duration) -> Result<()> {
        let request =
            self.build_request(Method::PUT, &format!("api.xro/2.0/{path}"), &[("summarizeErrors", "true")])?;
        let request = request.header("idempotency-key", hash_text(&format!("{:?} {key}", self.tenant_id)));
        let body = serde_json::to_string(&HashMap::from([(path.rsplit('/').next().unwrap_or(path), records)]))?;
        self.send_request::<Value>(&request.header("content-type", "application/json").body(body)?, deadline).map(drop)
    }
}

impl From<ureq::http::Error> for ConnectorError {
    fn from(error: ureq::http::Error) -> Self {
        Self(format!("a request to Xero is malformed: {error}"))
    }
}
