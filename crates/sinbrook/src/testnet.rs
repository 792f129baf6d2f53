//! `sinbrook testnet`: networks of real node processes.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::builder::BoolishValueParser;
use clap::{ArgAction, Subcommand};
use sinbrook_simulator::generate::{GenerateOptions, generate_workload};
use sinbrook_simulator::workload::Workload;
use sinbrook_testnet::network::{NetworkOptions, start_network, stop_network};
use sinbrook_testnet::run::{RunOptions, run_workload};

use crate::action::block_on;
use crate::suite;
use crate::terminal::Stdout;

/// The subcommands of `sinbrook testnet`.
#[derive(Subcommand)]
pub enum Command {
    /// Write a synthetic workload
    Generate {
        #[command(flatten)]
        options: GenerateOptions,
        /// The directory for the workload's CSV files
        #[arg(long, value_name = "WORKLOAD")]
        output_directory: PathBuf,
    },
    /// Start one node for each firm, open the trustlines, and leave the nodes running
    Up {
        /// The workload directory
        workload: PathBuf,
        #[command(flatten)]
        network: NetworkOptions,
        /// Whether the nodes clear debt
        #[arg(long, value_name = "on|off", default_value = "on", action = ArgAction::Set, value_parser = BoolishValueParser::new())]
        clearing: bool,
    },
    /// Stop the nodes of a network on this host
    Down {
        /// The directory that `up` was given
        #[arg(long, value_name = "DIR")]
        directory: PathBuf,
    },
    /// Start the nodes, post the invoices, clear, check every promise, and stop the nodes
    Run {
        /// The workload directory
        workload: PathBuf,
        #[command(flatten)]
        network: NetworkOptions,
        /// The file to which host 0 writes the report as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Simulate a backlog of each benchmark shape, and print one table
    Suite(suite::Arguments),
    /// Print one table of several reports
    Table {
        /// Reports of `testnet run`, `testnet suite` or `simulate`
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
}

/// Runs one subcommand.
pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Generate { options, output_directory } => {
            let workload = generate_workload(&options)?;
            workload.write(&output_directory)?;
            let Workload { firms, trustlines, invoices, faults, .. } = &workload;
            let (firms, trustlines, invoices, faults) = (firms.len(), trustlines.len(), invoices.len(), faults.len());
            writeln!(Stdout, "Wrote {firms} firms, {trustlines} trustlines, {invoices} invoices and {faults} faults.")?;
        }
        Command::Up { workload, network, clearing } => {
            let node_count = block_on(start_network(&workload, &network, clearing))?;
            writeln!(
                Stdout,
                "Started {node_count} nodes, listed in {}.",
                network.directory.join("nodes.csv").display()
            )?;
        }
        Command::Down { directory } => writeln!(Stdout, "Stopped {} nodes.", stop_network(&directory)?)?,
        Command::Run { workload, network, report, options } => {
            run_network(&workload, &network, report.as_deref(), &options)?
        }
        Command::Suite(arguments) => suite::run_suite(&arguments)?,
        Command::Table { reports } => suite::print_report_files(&reports)?,
    }
    Ok(())
}

fn run_network(
    workload: &Path,
    network: &NetworkOptions,
    report_path: Option<&Path>,
    options: &RunOptions,
) -> anyhow::Result<()> {
    if let Some(directory) = report_path.and_then(Path::parent) {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let outcome = block_on(run_workload(workload, network, options))?;
    drop(outcome.network);
    if let Some(report) = outcome.report {
        let result = report_path.map(|path| report.write(path));
        write!(Stdout, "{report}")?;
        result.transpose()?;
    }
    ensure!(outcome.is_success, "the run failed a check; see the report");
    Ok(())
}
