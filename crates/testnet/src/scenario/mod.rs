//! Named runs on real processes, each of which checks in the ledgers that the situation that it names occurred.

mod activity;
mod findings;

use std::collections::BTreeSet;

use activity::Activity;
use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
pub use findings::Finding;
use sinbrook_protocol::Amount;
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::Report;
use sinbrook_simulator::workload::Workload;

use crate::network::NetworkOptions;
use crate::run::{RunOptions, run_workload};

/// How long live invoices are sent, and how long a node is paused.
const PERIOD_SECONDS: u32 = 30;
/// The invoices of a stall start after the lifts that the pauses must meet, because they could defer them.
const STALL_LIVE_DELAY_SECONDS: u16 = 5;
/// New debt that exceeds a node's plan defers its lifts until the invoices end, so the two would never overlap.
const MAX_LIVE_AMOUNT: Amount = Amount(100);
/// Invoices per second in the whole network, of which only the hub's are sent.
const CONTENTION_LIVE_RATE: f64 = 1000.0;
/// A lift lasts milliseconds, so in a small network every pause or invoice can miss it.
const MAX_ATTEMPT_COUNT: u64 = 3;

/// A situation that a network must withstand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// All firms search at once for loops of 16 hops or more, through a hub in every layer
    ProbeStorm,
    /// Every loop passes through one hub, which keeps invoicing
    HubContention,
    /// On each 12-hop loop, one node is paused for 30 s in the middle of a lift
    LongLoopStall,
    /// The headline workload: 50 unpaid invoices for each firm, in a network with hubs
    Backlog,
}

/// A scenario and its size.
#[derive(Clone, Debug, Args)]
pub struct ScenarioOptions {
    /// What to run
    #[arg(value_name = "NAME")]
    pub scenario: Scenario,
    /// The number of firms, each with its own node process [default: 500; long-loop-stall: 144]
    #[arg(long = "firms", value_name = "N")]
    pub firm_count: Option<usize>,
    /// The random seed of the workload
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl ScenarioOptions {
    fn generate_workload(&self) -> anyhow::Result<Workload> {
        let (shape, min_firm_count, default_firm_count) = match self.scenario {
            Scenario::ProbeStorm => (Shape::ProbeStorm, 32, 500),
            Scenario::HubContention => (Shape::HubContention, 12, 500),
            Scenario::LongLoopStall => (Shape::Ring, 12, 144),
            Scenario::Backlog => (Shape::Hubs, 12, 500),
        };
        let firm_count = self.firm_count.unwrap_or(default_firm_count);
        ensure!(
            firm_count >= min_firm_count,
            "--firms {firm_count} is below this scenario's minimum of {min_firm_count}"
        );
        let mut workload = generate_workload(&GenerateOptions {
            live_seconds: PERIOD_SECONDS,
            fault_seconds: PERIOD_SECONDS,
            live_delay_seconds: if shape == Shape::Ring { STALL_LIVE_DELAY_SECONDS } else { 0 },
            live_rate: (shape == Shape::HubContention).then_some(CONTENTION_LIVE_RATE),
            ..GenerateOptions::new(shape, firm_count, self.seed)
        })?;
        // From the start, each pause waits for a reservation, so it meets the lift of the backlog.
        workload.faults.iter_mut().for_each(|fault| fault.time_ms = 0);
        for invoice in workload.invoices.iter_mut().filter(|invoice| invoice.time_ms.is_some()) {
            invoice.amount = invoice.amount.min(MAX_LIVE_AMOUNT);
        }
        if shape == Shape::HubContention {
            let hub_trustlines = workload.list_trustlines_by_firm().into_iter().max_by_key(Vec::len);
            let hub_trustlines = BTreeSet::from_iter(hub_trustlines.unwrap_or_default());
            workload
                .invoices
                .retain(|invoice| invoice.time_ms.is_none() || hub_trustlines.contains(&invoice.trustline));
        }
        Ok(workload)
    }
}

/// Runs a scenario in the directory of `network_options`. Each finding that is not met is also an error of the report.
///
/// A run in which everything held, but the scenario did not occur, is repeated with the next seed.
pub async fn run_scenario(
    options: &ScenarioOptions,
    network_options: &NetworkOptions,
) -> anyhow::Result<(Report, Vec<Finding>)> {
    let (mut options, mut attempt_count) = (options.clone(), 1);
    loop {
        let (mut report, findings) = run_attempt(&options, network_options).await?;
        let unmet = Vec::from_iter(findings.iter().filter(|finding| !finding.is_met));
        match unmet[..] {
            [finding] if finding.is_occurrence() && report.is_success() && attempt_count < MAX_ATTEMPT_COUNT => {
                (options.seed, attempt_count) = (options.seed.wrapping_add(1), attempt_count + 1);
                eprintln!("{finding} Every promise held; repeating with --seed {}.", options.seed);
            }
            _ => {
                report.errors.extend(unmet.iter().map(ToString::to_string));
                return Ok((report, findings));
            }
        }
    }
}

async fn run_attempt(
    options: &ScenarioOptions,
    network_options: &NetworkOptions,
) -> anyhow::Result<(Report, Vec<Finding>)> {
    let workload = options.generate_workload()?;
    workload.write(&network_options.directory)?;
    let run_options = RunOptions { are_faults_in_lifts: true, ..RunOptions::default() };
    let outcome = run_workload(&network_options.directory, network_options, &run_options).await?;
    let (report, nodes) = (outcome.report.context("the run gave no report")?, &outcome.network.nodes);
    let hub = nodes.iter().max_by_key(|node| node.trustlines.len()).context("the network has no node")?;
    let mut findings = match options.scenario {
        Scenario::ProbeStorm => vec![findings::check_probe_storm(&report)],
        Scenario::HubContention => vec![findings::check_contention(&Activity::read(&hub.data_directory)?)],
        Scenario::LongLoopStall => {
            let paused_nodes = nodes.iter().filter(|node| workload.faults.iter().any(|fault| fault.firm == node.firm));
            let activities = paused_nodes.map(|node| Activity::read(&node.data_directory));
            findings::check_stalls(&report, &activities.collect::<anyhow::Result<Vec<_>>>()?)
        }
        Scenario::Backlog => vec![findings::check_backlog(&report)],
    };
    findings.extend(findings::check_results(&report));
    Ok((report, findings))
}
