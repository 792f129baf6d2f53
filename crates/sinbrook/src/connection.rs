//! The arguments with which a command finds a running node.

use std::path::PathBuf;

use anyhow::bail;
use sinbrook_node::client::Client;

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
}

impl ConnectionArguments {
    /// Returns whether any argument names a node.
    pub fn is_given(&self) -> bool {
        self.data_directory.is_some() || self.api_url.is_some()
    }

    /// Returns a client of the node.
    pub fn connect(&self) -> anyhow::Result<Client> {
        match (&self.data_directory, &self.api_url, &self.api_token) {
            (Some(data_directory), None, _) => Ok(Client::from_data_directory(data_directory)?),
            (None, Some(url), Some(token)) => Ok(Client::new(url, token)),
            _ => bail!("name the node either with --data-directory, or with --api-url and --api-token"),
        }
    }
}
