//! Measures the import of a complete export with 100,000 open items of 3,000 customers, each a real node, and then that
//! of a bank statement with 99,000 payments of them.
//!
//! ```sh
//! cargo build --release --bins --example import_benchmark
//! target/release/examples/import_benchmark DIRECTORY [CUSTOMER_COUNT [ONLINE_COUNT [PORT]]]
//! ```
//!
//! The first `ONLINE_COUNT` customers keep running, by default all. The others stop once their trustline is open, so
//! their documents are queued. Each node has a loopback address of its own. During each import one more
//! customer gets 50 invoices a second, whose latency counts from the scheduled send time.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use jiff::ToSpan;
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_client::api::Trustline;
use sinbrook_formats::calendar::{read_wall_clock, to_civil_date};
use sinbrook_protocol::{Amount, Signer};
use sinbrook_store::config::load_identity;

const ITEM_COUNT: usize = 100_000;
const BANK_ROW_COUNT: usize = 99_000;
/// The customers that start at the same time.
const GROUP_SIZE: usize = 50;
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

/// A node process, which is killed when this is dropped.
struct Node {
    process: Child,
    directory: PathBuf,
    address: String,
    client: Client,
}

impl Drop for Node {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn build_command(arguments: &[&str], directory: &Path) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?.with_file_name("../sinbrook"));
    command.args(arguments).arg("--data-directory").arg(directory).stdin(Stdio::null()).stdout(Stdio::null());
    Ok(command)
}

fn wait_until(description: &str, mut condition: impl FnMut() -> bool) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        ensure!(Instant::now() < deadline, "timeout while waiting until {description}");
        thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

impl Node {
    fn launch(root: &Path, name: &str, index: usize, port: u16) -> Result<Self> {
        let (directory, host) = (root.join(name), format!("127.77.{}.{}", index / 250, index % 250 + 1));
        let [address, api_address] = [port, port + 1].map(|port| format!("{host}:{port}"));
        let arguments =
            ["init", "--name", name, "--currency", "EUR", "--listen-address", &address, "--api-address", &api_address];
        ensure!(build_command(&arguments, &directory)?.status()?.success(), "init fails for {name}");
        let process = build_command(&["run", "--supervised", "--log-level", "error"], &directory)?.spawn()?;
        let node = Self { process, client: Client::from_data_directory(&directory)?, directory, address };
        wait_until("the API answers", || node.client.get::<Value>("/health", &[]).is_ok()).map(|()| node)
    }

    fn open_side(&self, peer: &Self, address: Option<&str>) -> Result<String> {
        let peer_key = load_identity(&peer.directory)?.get_public_key();
        let item = json!({"peer_key": peer_key, "address": address, "granted_limit": "1000000000", "accepted_limit": "1000000000"});
        let response: Value = self.client.post("/v1/trustlines/batch", &json!({"items": [item]}))?;
        Ok(response["items"][0]["trustline_id"].as_str().with_context(|| response.to_string())?.into())
    }

    fn is_open(&self, trustline_id: &str) -> bool {
        let view = self.client.get::<Trustline>(&format!("/v1/trustlines/{trustline_id}"), &[]);
        view.is_ok_and(|view| view.open && view.synced)
    }

    /// Posts invoices to `trustline_id` on a fixed schedule until `is_done`, and returns their sorted latencies.
    fn post_probes(&self, trustline_id: &str, is_done: &AtomicBool) -> Result<Vec<Duration>> {
        thread::scope(|scope| {
            let (mut scheduled_at, mut probes) = (Instant::now(), Vec::new());
            while !is_done.load(Ordering::Relaxed) {
                let invoice =
                    json!({"trustline_id": trustline_id, "number": read_wall_clock().0.to_string(), "amount": "1"});
                probes.push(scope.spawn(move || {
                    self.client.post::<Value>("/v1/invoices", &invoice).map(|_| scheduled_at.elapsed())
                }));
                scheduled_at += PROBE_INTERVAL;
                thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
            }
            let mut latencies = probes.into_iter().map(|probe| probe.join().unwrap()).collect::<Result<Vec<_>, _>>()?;
            latencies.sort();
            Ok(latencies)
        })
    }

    /// Returns the process's CPU time so far. A clock tick is 10 ms on Linux.
    fn read_cpu_seconds(&self) -> Result<f64> {
        let status = fs::read_to_string(format!("/proc/{}/stat", self.process.id()))?;
        Ok(status.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
    }

    /// Returns the value of `field` in the process's status, in MB.
    fn read_memory(&self, field: &str) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let kilobytes = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().nth(1));
        Ok(kilobytes.context("the status lacks the field")?.parse::<u64>()? * 1024 / 1_000_000)
    }
}

/// Returns the customer of the invoice `index`. A tenth of the invoices belong to ten large customers.
fn get_customer(index: usize, customer_count: usize) -> usize {
    index * 7919 / 10 % (if index.is_multiple_of(10) { 10 } else { customer_count }) % customer_count
}

/// Writes today's bank statement, which pays a part of most invoices of the second export. Returns its sum.
fn write_bank_statement(path: &Path, customer_count: usize) -> Result<Amount> {
    let today = to_civil_date(read_wall_clock().get_date());
    let (mut text, mut sum) = (String::from("Date,Name,Amount,Text\n"), Amount::ZERO);
    for index in (ITEM_COUNT / 10..).take(BANK_ROW_COUNT) {
        let amount = Amount((index * 7717 % 500_000 / 2 + 1) as i64);
        writeln!(text, "{today},customer{},{amount},Invoice INV-{index:07}", get_customer(index, customer_count))?;
        sum += amount;
    }
    Ok(fs::write(path, text).map(|()| sum)?)
}

/// Writes the export of `week`, and returns its sum. Each week a tenth of the items are paid and as many are new, and
/// another tenth are paid in part.
fn write_export(path: &Path, customer_count: usize, week: usize) -> Result<Amount> {
    let today = to_civil_date(read_wall_clock().get_date());
    let (mut text, mut sum) =
        (String::from("Customer,Invoice Number,Invoice Date,Due Date,Total,Amount Due\n"), Amount::ZERO);
    for index in week * ITEM_COUNT / 10..week * ITEM_COUNT / 10 + ITEM_COUNT {
        let (total, issue_date) =
            (Amount((index * 7717 % 500_000 + 1000) as i64), today - (4 + index as i64 % 20).days());
        let open = if week > 0 && index % 10 == 3 { Amount(total.0 / 2) } else { total };
        writeln!(
            text,
            "customer{},INV-{index:07},{issue_date},{},{total},{open}",
            get_customer(index, customer_count),
            issue_date + 45.days()
        )?;
        sum += open;
    }
    Ok(fs::write(path, text).map(|()| sum)?)
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let root = PathBuf::from(
        arguments.next().context("usage: import_benchmark DIRECTORY [CUSTOMER_COUNT [ONLINE_COUNT [PORT]]]")?,
    );
    let mut parse_next = |default| arguments.next().map_or(Ok(default), |text| text.parse::<usize>());
    let customer_count = parse_next(3_000)?;
    let (online_count, port) = (parse_next(customer_count)?, u16::try_from(parse_next(2_000)?)?);
    let (hub, mut customers) = (Node::launch(&root, "hub", 0, port)?, Vec::new());
    for first_index in (0..customer_count).step_by(GROUP_SIZE) {
        let mut ids = Vec::new();
        for index in first_index..customer_count.min(first_index + GROUP_SIZE) {
            let customer = Node::launch(&root, &format!("customer{index}"), index + 1, port)?;
            hub.open_side(&customer, None)?;
            ids.push(customer.open_side(&hub, Some(&hub.address))?);
            customers.push(customer);
        }
        wait_until("the trustlines are open", || ids.iter().all(|id| hub.is_open(id)))?;
        let stopped: Vec<_> =
            customers.drain(online_count.min(customers.len())..).map(|node| node.directory.clone()).collect();
        stopped.iter().try_for_each(fs::remove_dir_all)?;
    }
    let prober = Node::launch(&root, "prober", customer_count + 1, port)?;
    hub.open_side(&prober, None)?;
    let probe_id = prober.open_side(&hub, Some(&hub.address))?;
    wait_until("the trustline is open", || hub.is_open(&probe_id))?;
    println!("idle: {} MB resident, {} MB private", hub.read_memory("VmRSS")?, hub.read_memory("RssAnon")?);
    let (path, today) = (root.join("import.csv"), to_civil_date(read_wall_clock().get_date()));
    let [yesterday, today] = [today.yesterday()?, today].map(|day| day.to_string());
    let run_step = |label: &str, arguments: &[&str], expected: Amount| {
        println!("{label}: {}", measure_import(&hub, &path, arguments, &probe_id)?);
        let has_balances = || {
            let views = hub.client.list_all::<Trustline>("/v1/trustlines", &[("search", "customer")]);
            views.is_ok_and(|views| views.iter().map(|view| view.balance).sum::<Amount>() == expected)
        };
        wait_until("the balances equal the files", || online_count < customer_count || has_balances())
    };
    let (arguments, sum) =
        (["import", "--complete", "--posted-through", &yesterday], write_export(&path, customer_count, 0)?);
    run_step("preview", &[&arguments[..], &["--dry-run"]].concat(), Amount::ZERO)?;
    ["first import", "repeat"].into_iter().try_for_each(|label| run_step(label, &arguments, sum))?;
    let sum = write_export(&path, customer_count, 1)?;
    run_step("next week", &arguments, sum)?;
    ensure!(build_command(&["source", "bank"], &hub.directory)?.status()?.success(), "the source does not change");
    let (arguments, sum) =
        (["bank-statement", "--posted-through", &today], sum - write_bank_statement(&path, customer_count)?);
    ["bank statement", "repeat"].into_iter().try_for_each(|label| run_step(label, &arguments, sum))
}

/// Runs the command `arguments` on `path` while the trustline `probe_id` gets other invoices, and describes the cost.
fn measure_import(hub: &Node, path: &Path, arguments: &[&str], probe_id: &str) -> Result<String> {
    let mut command = build_command(arguments, &hub.directory)?;
    let (old_cpu_seconds, is_done) = (hub.read_cpu_seconds()?, AtomicBool::new(false));
    let (started_at, mut import, mut private_memory) = (Instant::now(), command.arg(path).spawn()?, 0);
    let (seconds, latencies) = thread::scope(|scope| {
        let probes = scope.spawn(|| hub.post_probes(probe_id, &is_done));
        let result = wait_until("the import ends", || {
            private_memory = hub.read_memory("RssAnon").unwrap_or_default().max(private_memory);
            import.try_wait().is_ok_and(|status| status.is_some())
        });
        let seconds = started_at.elapsed().as_secs_f64();
        is_done.store(true, Ordering::Relaxed);
        result.and(probes.join().unwrap()).map(|latencies| (seconds, latencies))
    })?;
    ensure!(import.wait()?.success(), "the import fails");
    let (cpu_seconds, peak_memory) = (hub.read_cpu_seconds()? - old_cpu_seconds, hub.read_memory("VmHWM")?);
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_millis());
    Ok(format!(
        "{seconds:.2} s, {cpu_seconds:.2} s of CPU, {private_memory} MB private, {peak_memory} MB resident at the peak \
         so far; other invoices: p50 {p50} ms, p99 {p99} ms, max {max} ms"
    ))
}
