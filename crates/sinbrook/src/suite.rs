//! `sinbrook testnet suite` and `sinbrook testnet table`: many simulated backlogs, and one table of their reports.

use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::builder::PossibleValuesParser;
use clap::{Args, FromArgMatches};
use serde_json::Value;
use sinbrook_simulator::generate::{GenerateOptions, generate_workload};
use sinbrook_simulator::report::Report;

use crate::listing::print_table;
use crate::simulate::{SimulatorArguments, tune_allocator};

/// The name of each workload, its arguments for `testnet generate`, and its highest firm count. The most expensive
/// ones come first, so that shards get similar loads.
const WORKLOADS: [(&str, &str, usize); 18] = [
    ("spatial", "spatial", usize::MAX),
    ("rivers", "rivers", usize::MAX),
    ("narrow-rivers", "narrow-rivers", 10_000),
    ("treasuries", "treasuries", usize::MAX),
    ("nested-markets", "nested-markets", usize::MAX),
    ("chains", "chains", 10_000),
    ("hubs", "hubs", usize::MAX),
    ("uniform", "uniform", usize::MAX),
    ("regions", "regions", usize::MAX),
    ("bridges", "bridges", usize::MAX),
    ("small-hubs", "hubs --max-hub-trustlines 2000", usize::MAX),
    ("long-loops", "long-loops", usize::MAX),
    ("sectors", "sectors", usize::MAX),
    ("tiers", "tiers", usize::MAX),
    ("hubs-by-size", "hubs --amounts-by-size", usize::MAX),
    ("small-hubs-by-size", "hubs --amounts-by-size --max-hub-trustlines 2000", usize::MAX),
    ("deep", "deep", usize::MAX),
    ("hierarchy", "hierarchy", usize::MAX),
];

/// The arguments of `sinbrook testnet suite`.
#[derive(Args)]
pub struct Arguments {
    /// The number of firms; chains and narrow-rivers have at most 10,000
    #[arg(long = "firms", value_name = "N", default_value_t = 40_000)]
    firm_count: usize,
    /// The workloads to simulate [default: all]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(WORKLOADS.map(|(name, ..)| name)))]
    workloads: Vec<String>,
    /// Deal the workloads to this many shards, for example one for each machine
    #[arg(long, value_name = "N", default_value = "1")]
    shard_count: NonZero<usize>,
    /// The shard to simulate, from 0
    #[arg(long, value_name = "I", default_value_t = 0)]
    shard_index: usize,
    /// Write each report to NAME.json in this directory; `testnet table` merges the reports of all shards
    #[arg(long, value_name = "DIR")]
    report_directory: Option<PathBuf>,
    #[command(flatten)]
    simulator: SimulatorArguments,
}

/// Generates and simulates each workload of the shard, prints the table, and fails if a promise is broken.
pub fn run_suite(arguments: &Arguments) -> anyhow::Result<()> {
    tune_allocator();
    let &Arguments { shard_index, shard_count, ref workloads, ref simulator, .. } = arguments;
    ensure!(shard_index < shard_count.get(), "--shard-index {shard_index} is not below --shard-count {shard_count}");
    if let Some(directory) = &arguments.report_directory {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let is_selected = |name: &str| workloads.is_empty() || workloads.iter().any(|selected| selected == name);
    let selection = WORKLOADS.into_iter().filter(|(name, ..)| is_selected(name));
    let mut reports = Vec::new();
    for (name, generate_arguments, max_firm_count) in selection.skip(shard_index).step_by(shard_count.get()) {
        let (firm_count, seed) = (arguments.firm_count.min(max_firm_count), simulator.seed);
        let line = format!("generate {generate_arguments} --firms {firm_count} --seed {seed} --backlog-per-firm 8");
        eprintln!("{name}: sinbrook testnet {line}");
        let matches = GenerateOptions::augment_args(clap::Command::new("generate")).get_matches_from(line.split(' '));
        let report = simulator.simulate_workload(&generate_workload(&GenerateOptions::from_arg_matches(&matches)?)?)?;
        if let Some(directory) = &arguments.report_directory {
            report.write(&directory.join(name).with_extension("json"))?;
        }
        reports.push((name.to_owned(), report));
    }
    print_reports(&reports)?;
    ensure!(reports.iter().all(|(_, report)| report.is_success()), "a run broke a promise");
    Ok(())
}

/// Prints the table of the reports in `paths`, each named by its file.
pub fn print_report_files(paths: &[PathBuf]) -> anyhow::Result<()> {
    let read_report = |path: &Path| -> anyhow::Result<_> {
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok((name, serde_json::from_slice(&std::fs::read(path)?)?))
    };
    let reports = paths.iter().map(|path| read_report(path).with_context(|| format!("cannot read {}", path.display())));
    Ok(print_reports(&reports.collect::<anyhow::Result<Vec<_>>>()?)?)
}

fn print_reports(reports: &[(String, Report)]) -> std::io::Result<()> {
    let rows: Vec<_> = reports.iter().map(|(name, report)| Value::from_iter(list_cells(name, report))).collect();
    print_table(&rows, &list_cells("", &Report::default()).map(|(column, _)| column))
}

/// Returns the column and text of each cell. Times are in seconds, and counts are per trustline.
fn list_cells(name: &str, report: &Report) -> [(&'static str, String); 11] {
    let Report { workload, score, lifts, traffic, .. } = report;
    let format_value = |value: Option<f64>| value.map_or("-".into(), |value| format!("{value:.1}"));
    let format_count = |count: f64| format_value(Some(count / workload.trustline_count.max(1) as f64));
    [
        ("workload", name.into()),
        ("firms", workload.firm_count.to_string()),
        ("to 1%", format_value(score.find_point(1.0).map(|point| point.seconds))),
        ("to 90%", format_value(score.seconds_to_90_percent)),
        ("to 99%", format_value(score.seconds_to_99_percent)),
        ("score", format!("{:.2}", score.percent)),
        ("silence", format_value(report.silence.map(|silence| silence.seconds_to_silence))),
        ("messages to 90%", format_value(traffic.messages_per_trustline_to_90_percent)),
        ("frames", format_count(traffic.frame_count as f64)),
        ("lift hops", format_count(lifts.committed_count as f64 * lifts.mean_hop_count)),
        ("promises", report.format_exceptions()),
    ]
}
