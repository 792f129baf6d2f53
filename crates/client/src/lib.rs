//! A blocking client of a node's HTTP API.

pub mod api;

use std::io::{BufReader, Read};
use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use sinbrook_store::config::{Config, ConfigError};
use ureq::http::Response;
use ureq::tls::{RootCerts, TlsConfig};
use ureq::{Agent, Body, RequestBuilder, Timeout};

/// The response header with the least number of trustlines whose peer has not confirmed that an export is complete.
pub const STALE_COUNT_HEADER: &str = "sinbrook-stale-trustline-count";

/// The response header with the number of a recorded accounting export.
pub const EXPORT_NUMBER_HEADER: &str = "sinbrook-export-number";

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a request waits for the node's next byte, unless [`Client::with_timeout`] says otherwise.
pub const DEFAULT_TIMEOUT_SECONDS: u64 = 300;

/// Returns the link that opens the page and signs in. Browsers do not send the fragment, so no log has the token.
pub fn format_page_link(api_url: &str, token: &str) -> String {
    format!("{api_url}/#token={token}")
}

/// Why a request has no result.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The request or its response was not delivered.
    #[error("no answer from the node at {url} ({cause}); check that `sinbrook run` is running")]
    Transport {
        /// The node's URL.
        url: String,
        /// The error.
        cause: ureq::Error,
    },
    /// The node accepted the connection, and then did not answer.
    #[error("the node at {url} has not answered for {} s; it may be paused or overloaded, and may still carry the request out", timeout.as_secs())]
    Timeout {
        /// The node's URL.
        url: String,
        /// The timeout.
        timeout: Duration,
    },
    /// The node answered with an error.
    #[error("{message}")]
    Api {
        /// The HTTP status code.
        status: u16,
        /// The error's `code`.
        code: String,
        /// The error's `message`.
        message: String,
    },
    /// The response is not the expected JSON.
    #[error("unexpected response from the node: {0}")]
    Decode(#[from] serde_json::Error),
}

/// A connection pool to one node. Paths start with a slash, as in `/v1/status`.
#[derive(Clone, Debug)]
pub struct Client {
    agent: Agent,
    url: String,
    authorization: String,
    timeout: Duration,
}

/// What a node says about a file that it sends.
pub struct ExportHeaders {
    /// The number of trustlines whose peer has not confirmed it.
    pub stale_count: u64,
    /// The number of a recorded accounting export.
    pub number: Option<u64>,
}

impl Client {
    /// Returns a client of the API at `url`, such as `http://127.0.0.1:2001`.
    pub fn new(url: &str, token: &str) -> Self {
        let timeout = Duration::from_secs(DEFAULT_TIMEOUT_SECONDS);
        Self {
            agent: build_agent(timeout),
            url: url.trim_end_matches('/').into(),
            authorization: format!("Bearer {token}"),
            timeout,
        }
    }

    /// Returns a client whose requests fail once no byte has passed for `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { agent: build_agent(timeout), timeout, ..self.clone() }
    }

    /// Returns a client of the node that runs in `data_directory`.
    pub fn from_data_directory(data_directory: &Path) -> Result<Self, ConfigError> {
        let config = Config::load(data_directory)?;
        Ok(Self::new(&config.get_api_url(), &config.api_token))
    }

    /// Returns the URL of the API, without a slash at its end.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Sends a `GET` request with `query`, which it escapes, and parses the response.
    pub fn get<T: DeserializeOwned>(&self, path: &str, query: &[(&str, &str)]) -> Result<T, ClientError> {
        parse_body(self.get_stream(path, query)?)
    }

    /// Sends a `GET` request, and returns the response body without buffering it.
    pub fn get_stream(&self, path: &str, query: &[(&str, &str)]) -> Result<impl Read + use<>, ClientError> {
        Ok(self.get_export(path, query)?.0)
    }

    /// Like [`Self::get_stream`], and also returns what the response's headers say about the file.
    pub fn get_export(
        &self,
        path: &str,
        query: &[(&str, &str)],
    ) -> Result<(impl Read + use<>, ExportHeaders), ClientError> {
        let request =
            self.add_authorization(self.agent.get(self.url.clone() + path)).query_pairs(query.iter().copied());
        let response = request.call();
        let read_number = |name| response.as_ref().ok()?.headers().get(name)?.to_str().ok()?.parse().ok();
        let (stale_count, number) = (read_number(STALE_COUNT_HEADER).unwrap_or(0), read_number(EXPORT_NUMBER_HEADER));
        Ok((self.check_response(response)?, ExportHeaders { stale_count, number }))
    }

    /// Returns the items of every page of a list.
    pub fn list_all<T: DeserializeOwned>(&self, path: &str, query: &[(&str, &str)]) -> Result<Vec<T>, ClientError> {
        let mut items = Vec::new();
        let mut cursor: Option<String> = None;
        loop {
            let mut query = [query, &[("limit", "1000")]].concat();
            query.extend(cursor.as_deref().map(|cursor| ("cursor", cursor)));
            let mut page: Value = self.get(path, &query)?;
            items.extend(serde_json::from_value::<Vec<T>>(page["items"].take())?);
            cursor = serde_json::from_value(page["next_cursor"].take())?;
            if cursor.is_none() {
                return Ok(items);
            }
        }
    }

    /// Sends a `POST` request with a JSON body, and parses the response.
    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, ClientError> {
        self.send_json(self.agent.post(self.url.clone() + path), body)
    }

    /// Sends a `POST` request with `query` and a body of raw bytes, and parses the response.
    pub fn post_bytes<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
        body: &[u8],
    ) -> Result<T, ClientError> {
        let request =
            self.add_authorization(self.agent.post(self.url.clone() + path)).query_pairs(query.iter().copied());
        parse_body(self.check_response(request.send(body))?)
    }

    /// Sends a `PUT` request with a JSON body, and parses the response.
    pub fn put<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, ClientError> {
        self.send_json(self.agent.put(self.url.clone() + path), body)
    }

    /// Sends a `DELETE` request.
    pub fn delete(&self, path: &str) -> Result<(), ClientError> {
        self.check_response(self.add_authorization(self.agent.delete(self.url.clone() + path)).call()).map(drop)
    }

    fn send_json<T: DeserializeOwned>(
        &self,
        request: RequestBuilder<ureq::typestate::WithBody>,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        let response = self.add_authorization(request).content_type("application/json").send(serde_json::to_vec(body)?);
        parse_body(self.check_response(response)?)
    }

    fn add_authorization<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        request.header("authorization", &self.authorization)
    }

    fn check_response(&self, result: Result<Response<Body>, ureq::Error>) -> Result<impl Read + use<>, ClientError> {
        let response = result.map_err(|cause| match cause {
            ureq::Error::Timeout(Timeout::PerRead | Timeout::PerWrite) => {
                ClientError::Timeout { url: self.url.clone(), timeout: self.timeout }
            }
            cause => ClientError::Transport { url: self.url.clone(), cause },
        })?;
        let status = response.status();
        let body = response.into_body().into_reader();
        if status.is_success() {
            return Ok(body);
        }
        let body: Value = parse_body(body).unwrap_or_default();
        let get_field = |name: &str| body["error"][name].as_str().map_or_else(|| format!("HTTP {status}"), Into::into);
        Err(ClientError::Api { status: status.as_u16(), code: get_field("code"), message: get_field("message") })
    }
}

fn build_agent(timeout: Duration) -> Agent {
    // A proxy from the environment would see the token.
    let config = Agent::config_builder().proxy(None).http_status_as_error(false).timeout_connect(Some(CONNECT_TIMEOUT));
    config
        .tls_config(build_tls_config())
        .timeout_per_read(Some(timeout))
        .timeout_per_write(Some(timeout))
        .build()
        .into()
}

/// Returns the TLS settings of every HTTPS request, which trust the certificates of the operating system.
pub fn build_tls_config() -> TlsConfig {
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, but aws-lc-rs costs 50 ms at each start")]
    let provider = rustls::crypto::ring::default_provider().into();
    TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).unversioned_rustls_crypto_provider(provider).build()
}

fn parse_body<T: DeserializeOwned>(body: impl Read) -> Result<T, ClientError> {
    Ok(serde_json::from_reader(BufReader::new(body))?)
}
