//! `sinbrook demo`: a small network that clears its debt and stays up.

use std::io::Write;
use std::net::{Ipv4Addr, UdpSocket};

use anyhow::{Context, ensure};
use sinbrook_client::format_page_link;
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_testnet::network::{DEFAULT_BASE_PORT, Network, NetworkOptions, wait_for_signal};
use sinbrook_testnet::run::{RunOptions, run_workload};

use crate::action::block_on;
use crate::terminal::Stdout;

/// A demo reserves this many TCP ports by binding the UDP port with the first of their numbers.
const BLOCK_PORT_COUNT: usize = 64;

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
    let (base_port, _reservation) = reserve_ports(arguments.base_port, 2 * arguments.firms);
    let network_options = NetworkOptions::new(directory.path(), base_port);
    writeln!(
        Stdout,
        "Starting {} firms, each with its own node, to clear {} invoices.",
        arguments.firms,
        workload.invoices.len()
    )?;
    block_on(async {
        let outcome = run_workload(directory.path(), &network_options, &RunOptions::default()).await?;
        write!(Stdout, "{}", outcome.report.context("the run gave no report")?)?;
        ensure!(outcome.is_success, "the run failed a check");
        if !arguments.exit {
            tokio::try_join!(wait_for_signal(), print_page_links(&outcome.network))?;
        }
        Ok(())
    })
}

/// Returns the start of the first `port_count` ports from `base_port` on that no other demo has reserved, and the sockets
/// that reserve them. A test for a free port does not suffice, because each node binds its ports only later.
fn reserve_ports(base_port: u16, port_count: usize) -> (u16, Vec<UdpSocket>) {
    // One more block leaves room for the ports that other programs have.
    let block_count = port_count.div_ceil(BLOCK_PORT_COUNT) + 1;
    let list_blocks = |first_port| (first_port..=u16::MAX).step_by(BLOCK_PORT_COUNT);
    let reserve_blocks = |first_port| {
        let sockets =
            list_blocks(first_port).take(block_count).map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)));
        Some((first_port, sockets.collect::<Result<_, _>>().ok()?))
    };
    list_blocks(base_port).find_map(reserve_blocks).unwrap_or((base_port, Vec::new()))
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
        writeln!(Stdout, "\n{label}: {} with {} trustlines", node.config.name, node.trustlines.len())?;
        writeln!(Stdout, "  {}", format_page_link(&network.get_api_url(node), &node.config.api_token))?;
        writeln!(Stdout, "  --data-directory {}", node.data_directory.display())?;
    }
    writeln!(Stdout, "\nPress Ctrl-C to stop the nodes and delete their data.")?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_demos_get_disjoint_ports() {
        let [(first_port, _first), (second_port, _second)] = [(); 2].map(|()| reserve_ports(25_000, 400));
        assert!(first_port.abs_diff(second_port) >= 400, "{first_port} and {second_port}");
    }
}
