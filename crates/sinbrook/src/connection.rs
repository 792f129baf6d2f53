//! The arguments with which a command finds a running node.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::bail;
use sinbrook_client::{Client, ClientError, DEFAULT_TIMEOUT_SECONDS};

/// The health check gets this fraction of the timeout, which must be long enough for the largest import.
const HEALTH_TIMEOUT_DIVISOR: u64 = 15;

/// Names a running node, by its data directory or by its URL and token.
#[derive(clap::Args)]
#[command(next_help_heading = "Node")]
pub struct ConnectionArguments {
    /// The node's data directory
    #[arg(long, env = "SINBROOK_DATA_DIRECTORY", value_name = "DIR", global = true)]
    pub data_directory: Option<PathBuf>,
    /// The URL of the node's API, in place of --data-directory
    #[arg(long, env = "SINBROOK_API_URL", value_name = "URL", global = true)]
    api_url: Option<String>,
    /// The bearer token for --api-url
    #[arg(long, env = "SINBROOK_API_TOKEN", value_name = "TOKEN", hide_env_values = true, global = true)]
    api_token: Option<String>,
    /// How long to wait for the node's answer. A node that hangs is reported after a fifteenth of it
    #[arg(long, env = "SINBROOK_TIMEOUT_SECONDS", value_name = "SECONDS", global = true)]
    #[arg(default_value_t = DEFAULT_TIMEOUT_SECONDS, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_seconds: u64,
}

impl ConnectionArguments {
    /// Returns whether any argument names a node.
    pub fn is_given(&self) -> bool {
        self.data_directory.is_some() || self.api_url.is_some()
    }

    /// Returns the data directory, unless a URL names a node too.
    pub fn get_only_data_directory(&self) -> Option<&Path> {
        self.data_directory.as_deref().filter(|_| self.api_url.is_none())
    }

    /// Returns a client of the node, unless the node hangs.
    pub fn connect(&self) -> anyhow::Result<Client> {
        let client = match (&self.data_directory, &self.api_url, &self.api_token) {
            (Some(data_directory), None, _) => Client::from_data_directory(data_directory)?,
            (None, Some(url), Some(token)) => Client::new(url, token),
            _ => bail!("name the node either with --data-directory, or with --api-url and --api-token"),
        };
        let health_seconds = self.timeout_seconds.div_ceil(HEALTH_TIMEOUT_DIVISOR);
        // The command's own request reports any other error.
        if let Err(ClientError::Timeout { url, .. }) =
            client.with_timeout(Duration::from_secs(health_seconds)).get_stream("/health", &[])
        {
            bail!(
                "the node at {url} has not answered for {health_seconds} s; it may be paused or overloaded, or its disk \
                 may hang. A higher --timeout-seconds waits longer"
            );
        }
        Ok(client.with_timeout(Duration::from_secs(self.timeout_seconds)))
    }
}
