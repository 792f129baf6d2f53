//! The `sinbrook` command line. Each module holds one command or group of commands.

#![deny(clippy::print_stdout)]

#[macro_use]
mod terminal;

mod action;
mod addresses;
mod backup;
mod bank_details;
pub mod connection;
mod connector;
mod control;
#[cfg(feature = "testnet")]
mod demo;
mod documents;
mod help;
#[cfg(target_os = "linux")]
mod host;
mod import;
mod init;
mod invitations;
mod keys;
mod listing;
mod log_writer;
mod logins;
mod notifications;
mod output_file;
mod page;
mod payment_run;
mod payments;
mod phrase;
mod recovery;
mod report;
mod run;
#[cfg(feature = "testnet")]
mod scenario;
#[cfg(feature = "testnet")]
mod simulate;
mod source;
#[cfg(feature = "testnet")]
mod suite;
#[cfg(feature = "testnet")]
mod testnet;
mod trustlines;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::terminal::Stdout;

/// A peer-to-peer trade-credit network that cancels cyclic debt.
#[derive(Parser)]
#[command(name = "sinbrook", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small network, clear its debt, and leave it running to explore
    #[cfg(feature = "testnet")]
    Demo(demo::Arguments),
    /// Run a failure at scale or the headline workload on real processes, and say what held
    #[cfg(feature = "testnet")]
    Scenario(scenario::Arguments),
    /// Create a firm's data directory
    Init(init::Arguments),
    /// Run a firm's node until it is stopped
    Run(run::Arguments),
    /// Run many firms on one server
    #[cfg(target_os = "linux")]
    Host(host::Arguments),
    /// Print a link that opens the node's web page
    Page(page::Arguments),
    /// Post the invoices of CSV, XML or PDF files, or state the open amounts by a complete export
    Import(import::Arguments),
    /// Show, set up or run the connector, which imports the open items and books the set-offs
    Connector(connector::Arguments),
    #[command(flatten)]
    Source(source::Command),
    /// Generate workloads and run them on real node processes
    #[command(subcommand)]
    #[cfg(feature = "testnet")]
    Testnet(testnet::Command),
    /// Run a workload in the deterministic simulator
    #[cfg(feature = "testnet")]
    Simulate(simulate::Arguments),
    #[command(flatten)]
    Invitations(invitations::Command),
    #[command(flatten)]
    Trustlines(trustlines::Command),
    #[command(flatten)]
    Addresses(addresses::Command),
    #[command(flatten)]
    Control(control::Command),
    #[command(flatten)]
    Documents(documents::Command),
    #[command(flatten)]
    Payments(payments::Command),
    #[command(flatten)]
    PaymentRuns(payment_run::Command),
    #[command(flatten)]
    BankAccounts(bank_details::Command),
    #[command(flatten)]
    Report(report::Command),
    #[command(flatten)]
    Backup(backup::Command),
    #[command(flatten)]
    Keys(keys::Command),
    #[command(flatten)]
    Recovery(recovery::Command),
    #[command(flatten)]
    Logins(logins::Command),
    /// Get a webhook or an email for what needs attention, and for the bills that are set off
    #[command(subcommand)]
    Notify(notifications::Command),
    /// Print the OpenAPI document of the HTTP API
    Openapi,
    /// Print a shell completion script
    Completion {
        /// The shell that reads the script
        shell: clap_complete::Shell,
    },
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        #[cfg(feature = "testnet")]
        Command::Demo(arguments) => demo::run_command(arguments),
        #[cfg(feature = "testnet")]
        Command::Scenario(arguments) => scenario::run_command(arguments),
        #[cfg(feature = "testnet")]
        Command::Testnet(command) => testnet::run_command(command),
        Command::Init(arguments) => init::run_command(arguments),
        #[cfg(target_os = "linux")]
        Command::Host(arguments) => host::run_command(arguments),
        Command::Page(arguments) => page::run_command(arguments),
        Command::Import(arguments) => import::run_command(arguments),
        Command::Connector(arguments) => connector::run_command(arguments),
        Command::Source(command) => source::run_command(command),
        Command::Run(arguments) => run::run_command(arguments),
        #[cfg(feature = "testnet")]
        Command::Simulate(arguments) => simulate::run_command(arguments),
        Command::Invitations(command) => invitations::run_command(command),
        Command::Trustlines(command) => trustlines::run_command(command),
        Command::Addresses(command) => addresses::run_command(command),
        Command::Control(command) => control::run_command(command),
        Command::Documents(command) => documents::run_command(command),
        Command::Payments(command) => payments::run_command(command),
        Command::PaymentRuns(command) => payment_run::run_command(command),
        Command::BankAccounts(command) => bank_details::run_command(command),
        Command::Notify(command) => notifications::run_command(command),
        Command::Logins(command) => logins::run_command(command),
        Command::Keys(command) => keys::run_command(command),
        Command::Recovery(command) => recovery::run_command(command),
        Command::Backup(command) => backup::run_command(command),
        Command::Report(command) => report::run_command(command),
        Command::Openapi => Ok(writeln!(Stdout, "{:#}", sinbrook_server::api::openapi::build_document())?),
        Command::Completion { shell } => print_completion(shell),
    }
}

fn print_completion(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "sinbrook", &mut script);
    Ok(Stdout.write_all(&script)?)
}

fn parse_arguments() -> Arguments {
    let matches = help::group_subcommands(Arguments::command()).get_matches();
    Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

fn main() -> ExitCode {
    sinbrook_platform::sockets::configure_resolver();
    // A hosted firm does not build the parser of all commands, which takes 0.8 MB.
    let result = match std::env::var(sinbrook_server::hosted::HOSTING_VARIABLE) {
        Ok(hosting_json) => run::run_hosted_firm(&hosting_json),
        Err(_) => run_command(parse_arguments().command),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
