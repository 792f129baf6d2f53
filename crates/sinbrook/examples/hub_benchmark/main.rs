//! Measures a hub through which every loop passes: its restart, its lifts, and the latency of its invoices meanwhile.
//!
//! ```sh
//! cargo build --release --bins --example hub_benchmark
//! taskset -c 2-7 target/release/examples/hub_benchmark DIRECTORY --hub-cores 0-1
//! ```
//!
//! The hub is the real program on a disk, and its partners are tasks of this process. Half of them are customers, which
//! owe the hub. Each of those is owed by three suppliers, which the hub owes.

mod cut_off;
mod peer;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use peer::{HUB_LINK, LIMIT, Peer, PeerHandle};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_client::api::{MAX_BATCH_ITEMS, Status};
use sinbrook_protocol::node::RequestId;
use sinbrook_protocol::{Amount, Signer, TrustlineId};
use sinbrook_simulator::simulator::build_invoice;
use sinbrook_store::config::load_identity;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Parser)]
struct Arguments {
    /// The hub's data directory, which must not exist
    directory: PathBuf,
    /// The hub's cores, in the syntax of taskset
    #[arg(long, default_value = "0-1")]
    hub_cores: String,
    #[arg(long, default_value_t = 3000)]
    trustline_count: usize,
    /// The invoices a second, from and to the hub, while it clears
    #[arg(long, default_value_t = 0)]
    invoice_rate: u32,
    /// Further open invoices on each trustline. With any, the run ends with a cut-off and the first reads after it
    #[arg(long, default_value_t = 0)]
    open_invoice_count: usize,
    /// For how long the hub clears
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The hub's address for peers. Its API takes the next port
    #[arg(long, default_value = "127.0.0.1:2000")]
    address: SocketAddr,
    /// The hub's program, by default the one that was built with this benchmark
    #[arg(long)]
    program: Option<PathBuf>,
}

/// The hub's process, which is killed when this is dropped.
struct Hub {
    process: Child,
    client: Client,
}

impl Drop for Hub {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn build_command(arguments: &Arguments, words: &[&str]) -> Result<Command> {
    let program = arguments.program.clone().unwrap_or(std::env::current_exe()?.with_file_name("../sinbrook"));
    let mut command = Command::new("taskset");
    command.args(["-c", &arguments.hub_cores]).arg(program).args(words).stdout(Stdio::null());
    command.arg("--data-directory").arg(&arguments.directory);
    Ok(command)
}

impl Hub {
    fn start(arguments: &Arguments) -> Result<Self> {
        let process = build_command(arguments, &["run", "--supervised", "--log-level", "warn"])?.spawn()?;
        let hub = Self { process, client: Client::from_data_directory(&arguments.directory)? };
        hub.wait_for_status(|_| true).map(|_| hub)
    }

    fn wait_for_status(&self, condition: impl Fn(&Status) -> bool) -> Result<Status> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            match self.client.get("/v1/status", &[]) {
                Ok(status) if condition(&status) => return Ok(status),
                result => ensure!(Instant::now() < deadline, "timeout with the status {result:?}"),
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn post_batches(&self, path: &str, items: Vec<Value>) -> Result<()> {
        for chunk in items.chunks(MAX_BATCH_ITEMS) {
            let response = self.client.post::<Value>(path, &json!({ "items": chunk }))?.to_string();
            ensure!(!response.contains("\"error\""), "{path} has refused an item: {response}");
        }
        Ok(())
    }

    /// Issues `count` invoices of 1.00, one every `interval`: alternately to one of `customers` and from one of `suppliers`.
    /// Returns the sorted latencies, which count from the scheduled times.
    fn post_invoices(
        &self,
        customers: &[TrustlineId],
        suppliers: &[PeerHandle],
        count: u32,
        interval: Duration,
    ) -> Result<Vec<Duration>> {
        let start = Instant::now();
        let post_invoice = |index: u32| {
            let (peer_index, number) = (index as usize / 2 % customers.len(), format!("live-{index}"));
            let is_saved = if index.is_multiple_of(2) {
                let invoice = json!({"trustline_id": customers[peer_index], "number": number, "amount": "1"});
                self.client.post::<Value>("/v1/invoices", &invoice)?["state"] == "saved"
            } else {
                suppliers[peer_index].save_document(build_invoice(&number, Amount(100)))
            };
            ensure!(is_saved, "invoice {number} is not saved");
            Ok((start + index * interval).elapsed())
        };
        let mut latencies = thread::scope(|scope| {
            let threads = Vec::from_iter((0..count).map(|index| {
                thread::sleep((start + index * interval).saturating_duration_since(Instant::now()));
                scope.spawn(move || post_invoice(index))
            }));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect::<Result<Vec<_>>>()
        })?;
        let maxima = latencies.chunks((1.0 / interval.as_secs_f64()) as usize).flat_map(|chunk| chunk.iter().max());
        println!("the slowest invoice of each second: {:.0?}", Vec::from_iter(maxima));
        latencies.sort();
        Ok(latencies)
    }

    /// Describes the CPU time and the peak memory of this run of the hub. A clock tick is 10 ms on Linux.
    fn describe_usage(&self) -> Result<String> {
        let read_file = |name| fs::read_to_string(format!("/proc/{}/{name}", self.process.id()));
        let ticks: u64 = read_file("stat")?.split(' ').skip(13).take(2).flat_map(str::parse::<u64>).sum();
        let status = read_file("status")?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("the status lacks VmHWM")?;
        Ok(format!("{:.1} s of CPU and a peak of {} since the start", ticks as f64 / 100.0, peak.trim()))
    }
}

/// Returns a log-normal amount with a median of 5,000.00 times `factor`.
fn draw_amount(random: &mut Xoshiro256PlusPlus, factor: f64) -> Amount {
    let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
    Amount((500_000.0 * factor * normal.exp()) as i64)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    sinbrook_platform::descriptors::raise_open_file_limit()?;
    let (address, half_count) = (arguments.address, arguments.trustline_count / 2);
    let api_address = SocketAddr::new(address.ip(), address.port() + 1).to_string();
    let mut init = build_command(&arguments, &["init", "--name", "hub", "--currency", "EUR"])?;
    init.args(["--listen-address", &address.to_string(), "--api-address", &api_address]);
    ensure!(init.output()?.status.success(), "init has failed");
    let (hub, hub_key) = (Hub::start(&arguments)?, load_identity(&arguments.directory)?.get_public_key());
    hub.client.put::<Value>("/v1/clearing", &json!({"enabled": false}))?;

    let mut random = Xoshiro256PlusPlus::seed_from_u64(arguments.seed);
    let [mut customers, mut suppliers] = [(); 2].map(|()| Vec::from_iter((0..half_count).map(|_| Peer::new(hub_key))));
    for customer in &mut customers {
        for index in rand::seq::index::sample(&mut random, half_count, 3) {
            customer.connect_in_memory(&mut suppliers[index]);
        }
    }
    let keys = Vec::from_iter(customers.iter().chain(&suppliers).map(Peer::get_public_key));
    let open_side =
        |key| json!({"peer_key": key, "granted_limit": LIMIT, "accepted_limit": LIMIT, "daily_approval_limit": LIMIT});
    hub.post_batches("/v1/trustlines/batch", keys.iter().map(open_side).collect())?;
    let runtime = tokio::runtime::Runtime::new()?;
    let _context = runtime.enter();
    let peers = Vec::from_iter(customers.into_iter().chain(suppliers).map(|peer| peer.spawn_tasks(address)));
    let is_synced = |status: &Status| status.synced_count.min(status.open_count) == keys.len() as u64;
    hub.wait_for_status(is_synced)?;

    let trustlines = Vec::from_iter(keys[..half_count].iter().map(|&key| TrustlineId::from_keys(hub_key, key)));
    let build_debt = |id| json!({"trustline_id": id, "number": "debt", "amount": draw_amount(&mut random, 3.0)});
    hub.post_batches("/v1/invoices/batch", trustlines.iter().map(build_debt).collect())?;
    let mut payable =
        cut_off::post_open_invoices(&hub, &trustlines, &peers[half_count..], arguments.open_invoice_count)?;
    for (index, handle) in peers.iter().enumerate() {
        let is_supplier = index >= half_count;
        for link in if is_supplier { 0..1 } else { 1..4 }.map(sinbrook_protocol::LinkId) {
            let amount = draw_amount(&mut random, if is_supplier { 3.0 } else { 1.0 });
            payable += if link == HUB_LINK { amount } else { Amount::ZERO };
            let invoice = build_invoice("debt", amount);
            handle.send_command(move |peer, now| peer.node.submit_document(now, RequestId(0), link, invoice));
        }
    }
    let totals = hub.wait_for_status(|status| status.totals.payable == payable && status.pending_count == 0)?.totals;

    drop(hub);
    let start = Instant::now();
    let hub = Hub::start(&arguments)?;
    let api_time = start.elapsed();
    hub.wait_for_status(is_synced)?;
    println!("after a kill: API in {api_time:.1?}, all synced in {:.1?}; {}", start.elapsed(), hub.describe_usage()?);

    peers.iter().for_each(|handle| handle.send_command(|peer, now| peer.node.set_clearing(now, true)));
    hub.client.put::<Value>("/v1/clearing", &json!({"enabled": true}))?;
    let invoice_count = arguments.invoice_rate * arguments.seconds;
    let latencies = thread::scope(|scope| {
        let interval = Duration::from_secs(1) / arguments.invoice_rate.max(1);
        let (hub, trustlines, suppliers) = (&hub, &trustlines, &peers[half_count..]);
        let invoices = scope.spawn(move || hub.post_invoices(trustlines, suppliers, invoice_count, interval));
        measure_lifts(hub, arguments.seconds, payable)?;
        invoices.join().unwrap()
    })?;
    if let Some(last_index) = latencies.len().checked_sub(1) {
        let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[last_index * percent / 100]);
        println!("{invoice_count} invoices: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    }
    println!("{}", hub.describe_usage()?);
    hub.client.put::<Value>("/v1/clearing", &json!({"enabled": false}))?;
    let status = hub.wait_for_status(|status| status.reservation_count == 0 && status.idle)?;
    let expected = totals.receivable - totals.payable + Amount(100 * i64::from(invoice_count % 2));
    ensure!(status.totals.receivable - status.totals.payable == expected, "lifts have changed the hub's net position");
    if arguments.open_invoice_count > 0 {
        cut_off::measure_cut_off(&hub, &Vec::from_iter(keys.iter().map(|&key| TrustlineId::from_keys(hub_key, key))))?;
    }
    drop(hub);
    Ok(fs::remove_dir_all(&arguments.directory)?)
}

/// Prints the hub's counters each second, and then its rate from the first tenth of its lifts to the last tenth.
fn measure_lifts(hub: &Hub, seconds: u32, payable: Amount) -> Result<()> {
    let (start, mut samples) = (Instant::now(), Vec::new());
    while start.elapsed().as_secs() < seconds.into() {
        thread::sleep(POLL_INTERVAL);
        let Status { statistics, totals, .. } = hub.wait_for_status(|_| true)?;
        samples.push((start.elapsed(), statistics.committed_lift_count));
        if samples.len().is_multiple_of(4) {
            let percent = 100.0 - 100.0 * totals.payable.0 as f64 / payable.0 as f64;
            let counts = [
                statistics.committed_lift_count,
                statistics.aborted_lift_count,
                statistics.sent_frame_count,
                statistics.commit_count,
            ];
            println!(
                "{:.1?}: {percent:.1}% of the payables; lifts, aborts, frames, commits: {counts:?}",
                start.elapsed()
            );
        }
    }
    let lift_count = samples.last().context("seconds is 0")?.1;
    let [first, last] =
        [1, 9].map(|tenths| samples[samples.partition_point(|(_, count)| 10 * count < tenths * lift_count)]);
    let rate = (last.1 - first.1) as f64 / (last.0 - first.0).as_secs_f64();
    println!("{lift_count} lifts: {rate:.0} a second from {:.1?} to {:.1?}", first.0, last.0);
    Ok(())
}
