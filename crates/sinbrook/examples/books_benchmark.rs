//! Measures the books of a distributor with 3,000 trustlines and 600,000 invoices. `docs/performance.md` has the steps.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use jiff::ToSpan;
use jiff::civil::Date;
use serde::Deserialize;
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_client::api::MAX_BATCH_ITEMS;
use sinbrook_formats::calendar::{read_wall_clock, to_civil_date};
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_service::SourceStatus;

const CUSTOMER_COUNT: usize = 2_700;
const SUPPLIER_COUNT: usize = 300;
const INVOICES_PER_TRUSTLINE: usize = 200;
const IMPORT_ROW_COUNT: usize = 10_000;
/// Each run of `measure` books two of these days.
const BANK_DAY_COUNT: i32 = 12;
const PROBE_THREAD_COUNT: u32 = 8;
/// With all threads, 200 invoices a second.
const PROBE_INTERVAL: Duration = Duration::from_millis(40);
const PHASE_DURATION: Duration = Duration::from_secs(4);

/// `ID` stands for the trustline with the last customer.
const REQUESTS: &[&str] = &[
    "/v1/trustlines?limit=1000",
    "/v1/trustlines?order=exposure&search=customer",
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
    "/v1/adjustments",
    "/v1/reservations",
    "/v1/outbox",
    "/v1/cleared",
    "/v1/attention",
    "/v1/changes?limit=1000",
    "/v1/documents",
    "/v1/documents?search=missing",
    "/v1/notices?limit=1000",
    "/v1/notices?search=customer2699",
    "/v1/trustlines/ID/entries?limit=1000",
    "/v1/trustlines/ID/documents/100/history",
    "/v1/statements/notices?trustline_id=ID&format=html",
    "/v1/statements/counterparty?trustline_id=ID&format=json",
    "/v1/journal",
    "/v1/statements/set-offs?format=csv",
    "/v1/statements/set-offs?format=html",
    "/v1/statements/set-offs?format=json",
    "/v1/statements/notices?format=csv",
    "/v1/statements/notices?format=html",
    "/v1/statements/notices?format=json",
    "/v1/notices/export?layout=xero&allow_provisional=true",
    "/v1/notices/export?layout=quickbooks&allow_provisional=true",
    "/v1/notices/export?layout=sage&allow_provisional=true&clearing_account=1250",
    "/v1/notices/export?layout=odoo&allow_provisional=true",
];

const INVOICE_HEADER: &str = "counterparty,number,amount,issue_date";
const BANK_HEADER: &str = "counterparty,reference,amount,value_date";

/// The label, the path, the file's header and the expected state of its rows, in the order of a working week. `DAY`
/// stands for the date of the rows.
const IMPORTS: [(&str, &str, &str, &str); 5] = [
    ("preview", "/v1/imports?dry_run=true", INVOICE_HEADER, "new"),
    ("new invoices", "/v1/imports", INVOICE_HEADER, "saved"),
    ("repeat", "/v1/imports", INVOICE_HEADER, "already_saved"),
    ("bank statement", "/v1/bank-statements?posted_through=DAY", BANK_HEADER, "saved"),
    ("bank statement again", "/v1/bank-statements?posted_through=DAY", BANK_HEADER, "already_saved"),
];

const COMMANDS: &[&str] = &[
    "status",
    "notices",
    "documents",
    "history customer2699 100",
    "write-off customer2699",
    "write-off customer2699 --undo",
    "set-off customer2699",
    "set-off customer2699 --delay-hours 48",
    "set-off customer2699 --delay-hours 0",
    "consent customer2699",
    "close customer2699",
    "reopen customer2699",
    "clearing",
    "outbox",
    "refusals",
    "statement notices --trustline customer2699 --format html",
    "statement notices --format html",
    "export quickbooks --allow-provisional",
];

const USAGE: &str = "usage: books_benchmark generate WORKLOAD | load NETWORK | measure NETWORK [FILTER] | \
                     commands NETWORK | batch NETWORK";

/// The fields of a trustline that the benchmark needs.
#[derive(Deserialize)]
struct Trustline {
    id: TrustlineId,
    peer_name: String,
}

fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [step, path] if step == "generate" => write_workload(Path::new(path)),
        [step, path] if step == "load" => load_invoices(&read_clients(Path::new(path))?),
        [step, path, filter @ ..] if step == "measure" => {
            measure_books(&read_clients(Path::new(path))?["hub"], &filter.concat())
        }
        [step, path] if step == "commands" => measure_commands(Path::new(path)),
        [step, path] if step == "batch" => measure_batches(&read_clients(Path::new(path))?["hub"]),
        _ => bail!(USAGE),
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

fn list_trustlines(client: &Client, peer_search: &str) -> Result<Vec<Trustline>> {
    Ok(client.list_all("/v1/trustlines", &[("search", peer_search)])?)
}

/// Posts the invoices, and lets lifts pay half of the hub's.
fn load_invoices(clients: &BTreeMap<String, Client>) -> Result<()> {
    // This creates the hub's books, as `sinbrook init` does.
    clients["hub"].get::<Value>("/v1/invoices", &[])?;
    for (index, Trustline { id, .. }) in list_trustlines(&clients["hub"], "")?.iter().enumerate() {
        let request = json!({"account_code": format!("K{index}")});
        clients["hub"].put::<Value>(&format!("/v1/trustlines/{id}/account-code"), &request)?;
    }
    let mut numbers = 0..;
    for (firm, client) in clients {
        let (debtor, invoice_count, mean_amount) = match firm.trim_end_matches(char::is_numeric) {
            "hub" => ("customer", INVOICES_PER_TRUSTLINE, 10_000),
            "supplier" => ("hub", INVOICES_PER_TRUSTLINE, 90_000),
            _ => ("supplier", 1, 1_000_000),
        };
        let trustlines = list_trustlines(client, debtor)?;
        // In runs of ten, so that the trustlines interleave in time.
        let order = (0..invoice_count * trustlines.len()).map(|index| trustlines[index / 10 % trustlines.len()].id);
        let build_invoice = |(id, number): (TrustlineId, i64)| {
            let amount = Amount(mean_amount / 2 + number * 7_919 % mean_amount);
            json!({"trustline_id": id, "number": format!("INV-{number:08}"), "amount": amount})
        };
        for items in order.zip(&mut numbers).map(build_invoice).collect::<Vec<_>>().chunks(MAX_BATCH_ITEMS) {
            let results = client.post::<Value>("/v1/invoices/batch", &json!({"items": items}))?.to_string();
            ensure!(!results.contains("error"), "{firm}: {results:.300}");
        }
    }
    for client in clients.values() {
        client.put::<Value>("/v1/clearing", &json!({"enabled": true}))?;
    }
    let mut previous_amount = Value::Null;
    loop {
        thread::sleep(PHASE_DURATION);
        let amount = clients["hub"].get::<Value>("/v1/status", &[])?["lifted_amount"].take();
        if amount != "0.00" && amount == std::mem::replace(&mut previous_amount, amount.clone()) {
            break;
        }
    }
    let finalize = |Trustline { id, .. }| clients["hub"].post::<Value>(&format!("/v1/trustlines/{id}/finalize"), &());
    Ok(list_trustlines(&clients["hub"], "")?.into_iter().try_for_each(|trustline| finalize(trustline).map(drop))?)
}

/// Measures the requests whose label contains `filter`.
fn measure_books(hub: &Client, filter: &str) -> Result<()> {
    let customers = list_trustlines(hub, "customer")?;
    let measure_phase = |label: &str, duration, send_request: &dyn Fn() -> Result<u64>| {
        if !label.contains(filter) {
            return Ok(());
        }
        run_with_probes(hub, customers[0].id, label, || repeat_request(duration, send_request))
    };
    println!("{:56} median ms   max ms       MB  node MB  invoice p50 ms   p99 ms", "request");
    let phases = [("/v1/invoices", Duration::ZERO), ("/health", PHASE_DURATION)];
    for (path, duration) in phases.into_iter().chain(REQUESTS.iter().map(|path| (*path, PHASE_DURATION))) {
        let url = path.replace("ID", &customers[customers.len() - 1].id.to_string());
        measure_phase(path, duration, &|| Ok(io::copy(&mut hub.get_stream(&url, &[])?, &mut io::sink())?))?;
    }
    for customer_count in [15, customers.len() - 1] {
        let (customers, prefix, day) = (&customers[1..=customer_count], generate_number()?, start_bank_day(hub)?);
        for (label, path, header, expected_state) in IMPORTS {
            let label = format!("import: {label}, {customer_count} trustlines");
            let (file, path) = (build_file(header, prefix, day, customers), path.replace("DAY", &day.to_string()));
            measure_phase(&label, Duration::ZERO, &|| import_file(hub, &path, &file, expected_state))?;
        }
    }
    Ok(())
}

/// Makes the bank the source of `hub`, and returns the first day that no statement has booked.
fn start_bank_day(hub: &Client) -> Result<Date> {
    let mut status: SourceStatus = hub.get("/v1/source", &[])?;
    if status.from.is_none() {
        let first_day = to_civil_date(read_wall_clock().get_date()) - BANK_DAY_COUNT.days();
        status = hub.put("/v1/source", &json!({"source": "bank", "from": first_day}))?;
    }
    Ok(status.posted_through.context("the source bank has no posted day")?.tomorrow()?)
}

/// Times each command three times, with the `sinbrook` on the `PATH`.
fn measure_commands(directory: &Path) -> Result<()> {
    let nodes = fs::read_to_string(directory.join("nodes.csv"))?;
    let data_directory = nodes.lines().find_map(|row| row.strip_prefix("hub,")?.split(',').nth(2));
    let data_directory = data_directory.context("nodes.csv has no hub")?;
    for arguments in COMMANDS.repeat(3) {
        let (start, mut command) = (Instant::now(), Command::new("sinbrook"));
        command.args(arguments.split(' ')).args(["--data-directory", data_directory]).stdout(Stdio::null());
        ensure!(command.status()?.success(), "sinbrook {arguments} failed");
        println!("{arguments:56} {:6} ms", start.elapsed().as_millis());
    }
    Ok(())
}

/// Runs `measure` while other invoices go to `trustline`, and prints one row.
fn run_with_probes(
    hub: &Client,
    trustline: TrustlineId,
    label: &str,
    measure: impl FnOnce() -> Result<(Vec<Duration>, u64)>,
) -> Result<()> {
    let (process_id, is_done) =
        (u32::deserialize(&hub.get::<Value>("/v1/status", &[])?["process_id"])?, &AtomicBool::new(false));
    thread::scope(|scope| {
        let spawn_probe = |index| scope.spawn(move || post_probes(hub, trustline, index, is_done));
        let probes: Vec<_> = (0..PROBE_THREAD_COUNT).map(spawn_probe).collect();
        let memory = scope.spawn(|| sample_peak_memory(process_id, is_done));
        let result = measure();
        is_done.store(true, Ordering::Relaxed);
        let (mut times, byte_count) = result?;
        let mut latencies = probes.into_iter().map(|probe| probe.join().unwrap()).collect::<Result<Vec<_>>>()?.concat();
        let [median, max] = [50, 100].map(|percent| find_percentile_ms(&mut times, percent));
        let [p50, p99] = [50, 99].map(|percent| find_percentile_ms(&mut latencies, percent));
        let (megabytes, memory) = (byte_count as f64 / 1e6, memory.join().unwrap()? / 1_000);
        println!("{label:56.56} {median:9.1} {max:8.1} {megabytes:8.1} {memory:8} {p50:15.1} {p99:8.1}");
        Ok(())
    })
}

/// Calls `send_request` at least once. Returns the times, and the byte count of the last call.
fn repeat_request(duration: Duration, send_request: &dyn Fn() -> Result<u64>) -> Result<(Vec<Duration>, u64)> {
    let (start, mut times) = (Instant::now(), Vec::new());
    loop {
        let request_start = Instant::now();
        let byte_count = send_request()?;
        times.push(request_start.elapsed());
        thread::sleep(Duration::from_millis(100));
        if start.elapsed() >= duration {
            return Ok((times, byte_count));
        }
    }
}

/// Returns a file whose rows go to each of `customers` in turn.
fn build_file(header: &str, prefix: u128, date: Date, customers: &[Trustline]) -> String {
    let format_row = |(index, customer): (usize, &Trustline)| {
        format!("{},{prefix}-{index},{},{date}\n", customer.peer_name, Amount(100 + index as i64))
    };
    let rows: String = customers.iter().cycle().take(IMPORT_ROW_COUNT).enumerate().map(format_row).collect();
    format!("{header}\n{rows}")
}

/// Posts `file`, checks that each of its rows gets `expected_state`, and returns its byte count.
fn import_file(hub: &Client, path: &str, file: &str, expected_state: &str) -> Result<u64> {
    let row_count = count_items(&hub.post_bytes(path, &[], file.as_bytes())?, expected_state);
    ensure!(row_count == IMPORT_ROW_COUNT, "only {row_count} rows are {expected_state}");
    Ok(file.len() as u64)
}

/// Posts batches in which each trustline in turn gets a run of invoices.
fn measure_batches(hub: &Client) -> Result<()> {
    let trustlines = list_trustlines(hub, "customer")?;
    println!("trustlines  run length  clients  saved invoices/s");
    for (trustline_count, run_length) in [(15, 1), (280, 1), (CUSTOMER_COUNT, 10), (CUSTOMER_COUNT, 1)] {
        for client_count in [1, 4, 16] {
            let (start, prefix, next_index) = (Instant::now(), generate_number()?, AtomicUsize::new(0));
            let build_invoice = |index: usize| {
                let id = trustlines[index / run_length % trustline_count].id;
                json!({"trustline_id": id, "number": format!("{prefix}-{index}"), "amount": "1"})
            };
            let post_batches = || -> Result<usize> {
                let mut saved_count = 0;
                while start.elapsed() < PHASE_DURATION {
                    let indexes = next_index.fetch_add(MAX_BATCH_ITEMS, Ordering::Relaxed)..;
                    let items: Vec<_> = indexes.take(MAX_BATCH_ITEMS).map(build_invoice).collect();
                    saved_count += count_items(&hub.post("/v1/invoices/batch", &json!({"items": items}))?, "saved");
                }
                Ok(saved_count)
            };
            let saved_count = thread::scope(|scope| {
                let clients: Vec<_> = (0..client_count).map(|_| scope.spawn(post_batches)).collect();
                clients.into_iter().map(|client| client.join().unwrap()).sum::<Result<usize>>()
            })?;
            let rate = saved_count as f64 / start.elapsed().as_secs_f64();
            println!("{trustline_count:10} {run_length:11} {client_count:8} {rate:17.0}");
        }
    }
    Ok(())
}

fn count_items(response: &Value, state: &str) -> usize {
    response["items"].as_array().into_iter().flatten().filter(|item| item["state"] == state).count()
}

/// Returns a number that no earlier call has returned.
fn generate_number() -> Result<u128> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_micros())
}

/// Posts invoices on a fixed schedule, and returns their latencies from the scheduled times.
fn post_probes(hub: &Client, trustline: TrustlineId, index: u32, is_done: &AtomicBool) -> Result<Vec<Duration>> {
    let (mut scheduled, mut latencies) = (Instant::now() + PROBE_INTERVAL * index / PROBE_THREAD_COUNT, Vec::new());
    while !is_done.load(Ordering::Relaxed) {
        thread::sleep(scheduled.saturating_duration_since(Instant::now()));
        let number = format!("P{index}-{}", generate_number()?);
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
