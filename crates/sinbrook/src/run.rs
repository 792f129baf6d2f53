//! `sinbrook run`.

use std::path::PathBuf;

use sinbrook_server::process::{RunOptions, run_node};

use crate::log_writer::{LogWriter, is_log_writable};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `sinbrook init` created
    #[arg(long, env = "SINBROOK_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: PathBuf,
    /// The least severe level to log on standard error: error, warn, info or debug
    #[arg(long, env = "SINBROOK_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    log_level: tracing::Level,
    /// Run as the child of a test network: see `RunOptions::is_supervised`
    #[arg(long, hide = true)]
    supervised: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    // An unwritable log must not stop the node.
    let logger = tracing_subscriber::fmt().with_writer(|| LogWriter).log_internal_errors(false);
    logger.with_target(false).with_max_level(arguments.log_level).init();
    let result = run_node(&arguments.data_directory, RunOptions { is_supervised: arguments.supervised, hosting: None });
    if result.is_err() && !is_log_writable() {
        std::process::exit(1);
    }
    Ok(result?)
}
