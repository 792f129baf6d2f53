//! `sinbrook demo`: a small network that clears its debt and stays up.

use anyhow::{Context, ensure};
use sinbrook_node::api::web::format_page_link;
use sinbrook_testnet::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_testnet::network::{DEFAULT_BASE_PORT, Network, NetworkOptions, wait_for_signal};
use sinbrook_testnet::run::{RunOptions, run_workload};

use crate::testnet::block_on;

const FIRST_WORDS: [&str; 20] = [
    "Alder", "Birch", "Cedar", "Delta", "Elm", "Fern", "Granite", "Harbour", "Ivy", "Juniper", "Kestrel", "Linden",
    "Maple", "North", "Oak", "Pine", "Quarry", "River", "Stone", "Thistle",
];
const SECOND_WORDS: [&str; 10] =
    ["Wholesale", "Freight", "Mill", "Bakery", "Dairy", "Print", "Timber", "Metals", "Textiles", "Garage"];

/// The arguments of `sinbrook demo`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The number of firms, each with its own node process
    #[arg(long, value_name = "N", default_value_t = 200)]
    firms: usize,
    /// Stop the nodes after the report instead of waiting for Ctrl-C
    #[arg(long)]
    exit: bool,
    /// The first port; each node takes the next two that are free
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
}

/// Runs the demo in a temporary directory.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut workload = generate_workload(&GenerateOptions::new(Shape::Hubs, arguments.firms, 1))?;
    workload.firms.iter_mut().enumerate().for_each(|(index, firm)| firm.id = build_name(index));
    let directory = tempfile::Builder::new().prefix("sinbrook-demo-").tempdir()?;
    workload.write(directory.path())?;
    let network_options = NetworkOptions::new(directory.path(), arguments.base_port);
    println!(
        "Starting {} firms, each with its own node, to clear {} invoices.",
        arguments.firms,
        workload.invoices.len()
    );
    block_on(async {
        let outcome = run_workload(directory.path(), &network_options, &RunOptions::default()).await?;
        print!("{}", outcome.report.context("the run gave no report")?);
        ensure!(outcome.is_success, "the run failed a check");
        if !arguments.exit {
            tokio::try_join!(wait_for_signal(), print_page_links(&outcome.network))?;
        }
        Ok(())
    })
}

fn build_name(index: usize) -> String {
    let (first, rest) = (FIRST_WORDS[index % FIRST_WORDS.len()], index / FIRST_WORDS.len());
    let second = SECOND_WORDS[(index + rest) % SECOND_WORDS.len()];
    match rest / SECOND_WORDS.len() {
        0 => format!("{first}-{second}"),
        repetition => format!("{first}-{second}-{}", repetition + 1),
    }
}

/// Switches clearing on again, and prints links to the largest firm and to one of median size.
async fn print_page_links(network: &Network) -> anyhow::Result<()> {
    network.for_each_node(async |node| node.set_clearing(true).await).await?;
    let mut nodes: Vec<_> = network.nodes.iter().collect();
    nodes.sort_by_key(|node| node.trustlines.len());
    for (label, node) in [("A hub", nodes[nodes.len() - 1]), ("A small firm", nodes[nodes.len() / 2])] {
        println!("\n{label}: {} with {} trustlines", node.config.name, node.trustlines.len());
        println!("  {}", format_page_link(&network.get_api_url(node), &node.config.api_token));
        println!("  --data-directory {}", node.data_directory.display());
    }
    println!("\nPress Ctrl-C to stop the nodes and delete their data.");
    Ok(())
}
