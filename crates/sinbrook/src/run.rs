//! `sinbrook run`.

use std::path::PathBuf;

use sinbrook_server::hosted::Hosting;
use sinbrook_server::process::{RunOptions, run_node};

use crate::log_writer::{LogWriter, is_log_writable};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `sinbrook init` created
    #[arg(long, env = "SINBROOK_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: PathBuf,
    #[command(flatten)]
    log: LogArguments,
    /// Run as the child of a test network: see `RunOptions::is_supervised`
    #[arg(long, hide = true)]
    supervised: bool,
    /// Run under the service manager, and log to service.log in the data directory
    #[cfg(windows)]
    #[arg(long)]
    service: bool,
}

#[derive(clap::Args)]
pub struct LogArguments {
    /// The least severe level to log on standard error: error, warn, info or debug
    #[arg(long, env = "SINBROOK_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    log_level: tracing::Level,
}

impl LogArguments {
    /// Calls `run` with a log on standard error.
    pub fn run_with_log(&self, run: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
        // An unwritable log must not stop the process.
        let logger = tracing_subscriber::fmt().with_writer(|| LogWriter).log_internal_errors(false);
        logger.with_target(false).with_max_level(self.log_level).init();
        let result = run();
        if result.is_err() && !is_log_writable() {
            std::process::exit(1);
        }
        result
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    #[cfg(windows)]
    if arguments.service {
        return run_service(arguments);
    }
    let options = RunOptions { is_supervised: arguments.supervised, hosting: None };
    arguments.log.run_with_log(|| Ok(run_node(&arguments.data_directory, options)?))
}

/// Runs the firm that a host has described in `hosting_json`.
pub fn run_hosted_firm(hosting_json: &str) -> anyhow::Result<()> {
    let hosting: Hosting = serde_json::from_str(hosting_json)?;
    let (log, data_directory) =
        (LogArguments { log_level: hosting.log_level.parse()? }, hosting.data_directory.clone());
    log.run_with_log(|| Ok(run_node(&data_directory, RunOptions { is_supervised: false, hosting: Some(hosting) })?))
}

/// Runs the node as the Windows service. A start replaces a log of over 10 MiB, and keeps that as `service.old.log`.
#[cfg(windows)]
fn run_service(Arguments { data_directory, log, .. }: Arguments) -> anyhow::Result<()> {
    let path = data_directory.join("service.log");
    if path.metadata().is_ok_and(|metadata| metadata.len() > 10 << 20) {
        std::fs::rename(&path, path.with_extension("old.log")).ok();
    }
    let file = std::fs::File::options().create(true).append(true).open(path)?;
    let logger = tracing_subscriber::fmt().with_writer(file).log_internal_errors(false);
    logger.with_target(false).with_max_level(log.log_level).init();
    Ok(sinbrook_platform::service::run_service(move || Ok(run_node(&data_directory, RunOptions::default())?))?)
}
