//! An asynchronous HTTP client, with which one thread drives thousands of nodes.

use std::time::Duration;

use anyhow::{Context, ensure};
use axum::body::Bytes;
use axum::http::{Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sinbrook_store::config::Config;
use tokio::sync::Semaphore;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const API_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the file descriptors that requests to one paused node hold.
const MAX_REQUESTS_PER_NODE: usize = 64;
/// One connection for polling and one for invoices.
const IDLE_CONNECTIONS_PER_NODE: usize = 2;

/// A connection pool to one server.
pub struct HttpClient {
    client: Client<HttpConnector, Full<Bytes>>,
    url: String,
    headers: Vec<(&'static str, String)>,
}

impl HttpClient {
    /// Returns a client that adds `headers` to each request below `url`.
    pub fn new(url: String, headers: Vec<(&'static str, String)>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let mut builder = Client::builder(TokioExecutor::new());
        Self { client: builder.pool_max_idle_per_host(IDLE_CONNECTIONS_PER_NODE).build(connector), url, headers }
    }

    /// Sends one request, and returns the response of any status.
    pub async fn send(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        timeout: Duration,
    ) -> anyhow::Result<Response<Bytes>> {
        let builder = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let builder = self.headers.iter().fold(builder, |builder, (name, value)| builder.header(*name, value));
        let round_trip = async {
            let (parts, body) = self.client.request(builder.body(Full::new(body))?).await?.into_parts();
            anyhow::Ok(Response::from_parts(parts, body.collect().await?.to_bytes()))
        };
        let result = tokio::time::timeout(timeout, round_trip).await.map_err(anyhow::Error::from).flatten();
        result.with_context(|| format!("no answer from {}{path}", self.url))
    }
}

/// A client of one node's API.
pub struct ApiClient {
    http: HttpClient,
    permits: Semaphore,
}

impl ApiClient {
    /// Returns a client of the local node with `config`.
    pub fn new(config: &Config) -> Self {
        let headers = vec![
            ("authorization", format!("Bearer {}", config.api_token)),
            ("content-type", "application/json".into()),
        ];
        Self { http: HttpClient::new(config.get_api_url(), headers), permits: Semaphore::new(MAX_REQUESTS_PER_NODE) }
    }

    /// Sends a JSON `body`, and returns the response of any status.
    pub async fn send(
        &self,
        method: Method,
        path: &str,
        body: Option<&impl Serialize>,
    ) -> anyhow::Result<Response<Bytes>> {
        let _permit = self.permits.acquire().await?;
        let body = body.map(serde_json::to_vec).transpose()?.unwrap_or_default();
        self.http.send(method, path, body.into(), API_TIMEOUT).await
    }

    /// Sends a JSON `body`, and parses a successful response.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&impl Serialize>,
    ) -> anyhow::Result<T> {
        let response = self.send(method, path, body).await?;
        let (status, body) = (response.status(), response.into_body());
        ensure!(status.is_success(), "{}{path} answered {status}: {}", self.http.url, String::from_utf8_lossy(&body));
        serde_json::from_slice(&body).with_context(|| format!("unexpected response from {}{path}", self.http.url))
    }

    /// Sends a `GET` request, and parses a successful response.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.call(Method::GET, path, None::<&()>).await
    }
}
