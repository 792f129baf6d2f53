//! `sinbrook page`.

use std::io::Write;
use std::path::PathBuf;

use sinbrook_client::format_page_link;
use sinbrook_store::config::Config;

use crate::terminal::Stdout;

/// The arguments of `sinbrook page`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's data directory
    #[arg(long, env = "SINBROOK_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: PathBuf,
    /// Use the token that can change nothing
    #[arg(long)]
    read_only: bool,
}

/// Prints a link that opens the node's web page and signs in.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.data_directory)?;
    let token = if arguments.read_only { &config.read_only_api_token } else { &config.api_token };
    Ok(writeln!(Stdout, "{}", format_page_link(&config.get_api_url(), token))?)
}
