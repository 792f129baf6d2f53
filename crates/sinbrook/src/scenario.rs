//! `sinbrook scenario`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::ensure;
use sinbrook_testnet::network::{DEFAULT_BASE_PORT, NetworkOptions};
use sinbrook_testnet::scenario::{ScenarioOptions, run_scenario};

use crate::action::block_on;
use crate::terminal::Stdout;

/// The arguments of `sinbrook scenario`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: ScenarioOptions,
    /// Also write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// The first port; each node takes the next two that are free
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
}

/// Runs the scenario in a temporary directory.
pub fn run_command(Arguments { options, report: report_path, base_port }: Arguments) -> anyhow::Result<()> {
    let directory = tempfile::Builder::new().prefix("sinbrook-scenario-").tempdir()?;
    let (report, findings) = block_on(run_scenario(&options, &NetworkOptions::new(directory.path(), base_port)))?;
    writeln!(Stdout, "{report}")?;
    findings.iter().try_for_each(|finding| writeln!(Stdout, "{finding}"))?;
    report_path.iter().try_for_each(|path| report.write(path))?;
    ensure!(report.is_success(), "a promise is broken, or the scenario did not occur; see the report");
    Ok(())
}
