//! Measures the books of a distributor with 3,000 trustlines and 600,000 invoices. `docs/statements.md` has the steps.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use sinbrook_node::api::status::Status;
use sinbrook_node::api::trustlines::Trustline;
use sinbrook_node::client::Client;
use sinbrook_protocol::{Amount, TrustlineId};

const CUSTOMER_COUNT: usize = 2_700;
const SUPPLIER_COUNT: usize = 300;
const INVOICES_PER_TRUSTLINE: usize = 200;
const PROBE_THREAD_COUNT: u32 = 8;
/// With all threads, 200 invoices a second.
const PROBE_INTERVAL: Duration = Duration::from_millis(40);
const PHASE_DURATION: Duration = Duration::from_secs(4);

const LISTS: [&str; 13] = [
    "/v1/invoices?limit=100",
    "/v1/invoices?limit=1000",
    "/v1/invoices?status=unpaid&direction=payable",
    "/v1/invoices?status=held",
    "/v1/invoices?search=customer2699",
    "/v1/invoices?search=0000001",
    "/v1/invoices?search=missing",
    "/v1/invoices?search=inv",
    "/v1/invoices?search=inv&status=held",
    "/v1/holds",
    "/v1/cleared",
    "/v1/attention",
    "/v1/changes?limit=1000",
];

const EXPORTS: [&str; 4] = [
    "/v1/journal?allow_stale=true",
    "/v1/statements/set-offs?allow_stale=true&format=csv",
    "/v1/statements/set-offs?allow_stale=true&format=html",
    "/v1/statements/set-offs?allow_stale=true&format=json",
];

fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [step, path] if step == "generate" => write_workload(Path::new(path)),
        [step, path] if step == "load" => load_invoices(&read_clients(Path::new(path))?),
        [step, path] if step == "measure" => measure_books(&read_clients(Path::new(path))?["hub"]),
        _ => bail!("usage: books_benchmark generate WORKLOAD | load DIRECTORY | measure DIRECTORY"),
    }
}

/// Each customer buys from the hub and sells to one of the hub's suppliers, which closes a loop.
fn write_workload(directory: &Path) -> Result<()> {
    let (mut firms, mut trustlines) = (String::from("firm,name\nhub,hub\n"), String::from("lender,borrower,limit\n"));
    for index in 0..SUPPLIER_COUNT {
        firms += &format!("supplier{index},supplier{index}\n");
        trustlines += &format!("supplier{index},hub,100000000.00\n");
    }
    for index in 0..CUSTOMER_COUNT {
        firms += &format!("customer{index},customer{index}\n");
        trustlines += &format!("hub,customer{index},100000000.00\n");
        trustlines += &format!("customer{index},supplier{},100000000.00\n", index % SUPPLIER_COUNT);
    }
    fs::create_dir_all(directory)?;
    fs::write(directory.join("firms.csv"), firms)?;
    fs::write(directory.join("trustlines.csv"), trustlines)?;
    Ok(fs::write(directory.join("invoices.csv"), "time_ms,invoice_id,creditor,debtor,amount\n")?)
}

fn read_clients(directory: &Path) -> Result<BTreeMap<String, Client>> {
    let parse_row = |row: &str| match row.split(',').collect::<Vec<_>>()[..] {
        [firm, url, token, ..] => Ok((firm.into(), Client::new(url, token))),
        _ => bail!("nodes.csv has the malformed row {row:?}"),
    };
    fs::read_to_string(directory.join("nodes.csv"))?.lines().skip(1).map(parse_row).collect()
}

fn find_trustlines(client: &Client, peer_prefix: &str) -> Result<Vec<TrustlineId>> {
    let trustlines = client.list_all::<Trustline>("/v1/trustlines", &[])?.into_iter();
    Ok(trustlines
        .filter(|trustline| trustline.peer_name.starts_with(peer_prefix))
        .map(|trustline| trustline.id)
        .collect())
}

/// Posts the invoices, and lets lifts pay half of the hub's.
fn load_invoices(clients: &BTreeMap<String, Client>) -> Result<()> {
    let mut numbers = 0..;
    for (firm, client) in clients {
        let (debtor, invoice_count, mean_amount) = match firm.trim_end_matches(char::is_numeric) {
            "hub" => ("customer", INVOICES_PER_TRUSTLINE, 10_000),
            "supplier" => ("hub", INVOICES_PER_TRUSTLINE, 90_000),
            _ => ("supplier", 1, 1_000_000),
        };
        let trustlines = find_trustlines(client, debtor)?;
        // In runs of ten, so that the trustlines interleave in time.
        let order = (0..invoice_count * trustlines.len()).map(|index| trustlines[index / 10 % trustlines.len()]);
        let build_invoice = |(id, number): (TrustlineId, i64)| {
            let amount = Amount(mean_amount / 2 + number * 7_919 % mean_amount);
            json!({"trustline_id": id, "number": format!("INV-{number:08}"), "amount": amount})
        };
        for items in order.zip(&mut numbers).map(build_invoice).collect::<Vec<_>>().chunks(1_000) {
            let results = client.post::<Value>("/v1/invoices/batch", &json!({"items": items}))?.to_string();
            ensure!(!results.contains("error"), "{firm}: {results:.300}");
        }
    }
    for client in clients.values() {
        client.put::<Value>("/v1/clearing", &json!({"enabled": true}))?;
    }
    let mut previous_amount = Amount::ZERO;
    loop {
        thread::sleep(PHASE_DURATION);
        let amount = clients["hub"].get::<Status>("/v1/status", &[])?.lifted_amount;
        if amount > Amount::ZERO && amount == std::mem::replace(&mut previous_amount, amount) {
            return Ok(());
        }
    }
}

fn measure_books(hub: &Client) -> Result<()> {
    let trustline = find_trustlines(hub, "customer0")?[0];
    let process_id = hub.get::<Status>("/v1/status", &[])?.process_id;
    println!("{:56} median ms   max ms       MB  node MB  invoice p99 ms", "request");
    let phases = [("/health", PHASE_DURATION), (LISTS[0], Duration::ZERO), ("/health", PHASE_DURATION)];
    for (path, duration) in phases.into_iter().chain(LISTS.iter().chain(&EXPORTS).map(|path| (*path, PHASE_DURATION))) {
        let is_done = &AtomicBool::new(false);
        thread::scope(|scope| {
            let spawn_probe = |index| scope.spawn(move || post_probes(hub, trustline, index, is_done));
            let probes: Vec<_> = (0..PROBE_THREAD_COUNT).map(spawn_probe).collect();
            let memory = scope.spawn(|| sample_peak_memory(process_id, is_done));
            let result = repeat_request(hub, path, duration);
            is_done.store(true, Ordering::Relaxed);
            let (mut times, byte_count) = result?;
            let latencies = probes.into_iter().map(|probe| probe.join().unwrap()).collect::<Result<Vec<_>>>()?;
            let [median, max] = [50, 100].map(|percent| find_percentile_ms(&mut times, percent));
            let (p99, memory) = (find_percentile_ms(&mut latencies.concat(), 99), memory.join().unwrap()? / 1_000);
            println!("{path:56} {median:9.1} {max:8.1} {:8.1} {memory:8} {p99:15.1}", byte_count as f64 / 1e6);
            anyhow::Ok(())
        })?;
    }
    Ok(())
}

/// Requests `path` at least once. Returns the times, and the size of the response.
fn repeat_request(hub: &Client, path: &str, duration: Duration) -> Result<(Vec<Duration>, u64)> {
    let (start, mut times) = (Instant::now(), Vec::new());
    loop {
        let request_start = Instant::now();
        let byte_count = io::copy(&mut hub.get_stream(path, &[])?, &mut io::sink())?;
        times.push(request_start.elapsed());
        thread::sleep(Duration::from_millis(100));
        if start.elapsed() >= duration {
            return Ok((times, byte_count));
        }
    }
}

/// Posts invoices on a fixed schedule, and returns their latencies from the scheduled times.
fn post_probes(hub: &Client, trustline: TrustlineId, index: u32, is_done: &AtomicBool) -> Result<Vec<Duration>> {
    let (mut scheduled, mut latencies) = (Instant::now() + PROBE_INTERVAL * index / PROBE_THREAD_COUNT, Vec::new());
    while !is_done.load(Ordering::Relaxed) {
        thread::sleep(scheduled.saturating_duration_since(Instant::now()));
        let number = format!("P{index}-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_micros());
        hub.post::<Value>("/v1/invoices", &json!({"trustline_id": trustline, "number": number, "amount": "1"}))?;
        latencies.push(scheduled.elapsed());
        scheduled += PROBE_INTERVAL;
    }
    Ok(latencies)
}

/// Returns the highest private memory of the process, in kB.
fn sample_peak_memory(process_id: u32, is_done: &AtomicBool) -> Result<u64> {
    let mut peak = 0;
    while !is_done.load(Ordering::Relaxed) {
        let status = fs::read_to_string(format!("/proc/{process_id}/status"))?;
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).context("status has no RssAnon")?;
        peak = peak.max(line.trim_end_matches("kB").trim().parse()?);
        thread::sleep(PROBE_INTERVAL);
    }
    Ok(peak)
}

fn find_percentile_ms(times: &mut [Duration], percent: usize) -> f64 {
    times.sort();
    times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3
}
