//! `sinbrook testnet` and `sinbrook demo` on small networks.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_client::api::{Status, Trustline};
use sinbrook_protocol::Amount;
use sinbrook_simulator::checker::Promise;
use sinbrook_simulator::report::Report;
use tempfile::TempDir;

use crate::support::{build_command, wait_until};

/// The loop a, b, c, d, whose smallest net debt is 70.00, with a repeated and an over-limit invoice.
const BACKLOG: &str =
    ",1,b,a,100.00\n,2,c,b,80.00\n,2,c,b,80.00\n,3,d,c,90.00\n,4,a,d,95.00\n,5,b,c,10.00\n,6,d,c,999.00\n";

fn allocate_ports() -> String {
    allocate_port_range(1000..10_500, 50)
}

/// Returns the start of `length - 1` ports at one of `offsets` in the 10,700 ports below the ephemeral ones. A listener
/// on the port before them locks the range until this process ends, also against other runs of these tests.
fn allocate_port_range(offsets: std::ops::Range<u16>, length: usize) -> String {
    let ephemeral_ports = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap();
    let first_ephemeral_port: u16 = ephemeral_ports.split_whitespace().next().unwrap().parse().unwrap();
    let ports = offsets.map(|offset| first_ephemeral_port.max(12_000) / 100 * 100 - 10_700 + offset);
    let lock_range = |port| TcpListener::bind(("127.0.0.1", port)).ok().map(|listener| (port, listener));
    let (port, listener) = ports.step_by(length).find_map(lock_range).expect("a port range is free");
    std::mem::forget(listener);
    (port + 1).to_string()
}

/// A temporary working directory with a workload of four firms.
pub struct Fixture {
    pub root: TempDir,
    pub base_port: String,
}

impl Fixture {
    pub fn new(live_invoices: &str, faults: &str) -> Self {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("firms.csv", "firm,name\na,A\nb,B\nc,C\nd,D\n"),
            ("trustlines.csv", "lender,borrower,limit\nb,a,500\nc,b,500\nd,c,500\na,d,500\n"),
            ("invoices.csv", &format!("time_ms,invoice_id,creditor,debtor,amount\n{BACKLOG}{live_invoices}")),
            ("faults.csv", &format!("time_ms,action,firm,duration_ms\n{faults}")),
            ("hosts", "localhost\n127.0.0.1\n"),
        ] {
            fs::write(root.path().join(name), text).unwrap();
        }
        Self { root, base_port: allocate_ports() }
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(&arguments.split_whitespace().collect::<Vec<_>>());
        command.current_dir(self.root.path()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn start_network(&self) {
        let arguments = format!("testnet up . --directory net --clearing off --base-port {}", self.base_port);
        assert_success(&self.build_command(&arguments).output().unwrap());
    }

    fn spawn_run(&self, directory: &str, options: &str) -> Child {
        let arguments =
            format!("testnet run . --directory {directory} --report report.json --base-port {}", self.base_port);
        self.build_command(&format!("{arguments} {options}")).spawn().unwrap()
    }

    fn read_report(&self) -> Report {
        serde_json::from_slice(&fs::read(self.root.path().join("report.json")).unwrap()).unwrap()
    }

    /// Returns the client and the process id of each row of `nodes.csv`.
    pub fn list_nodes(&self, directory: &str) -> Vec<(Client, Pid)> {
        let text = fs::read_to_string(self.root.path().join(directory).join("nodes.csv")).unwrap();
        let rows = text.strip_prefix("firm,api_url,api_token,data_directory,pid\n").unwrap().lines();
        let rows = rows.map(|row| row.split(',').collect::<Vec<_>>());
        rows.map(|row| (Client::new(row[1], row[2]), Pid::from_raw(row[4].parse().unwrap()).unwrap())).collect()
    }

    fn count_running_nodes(&self, directory: &str) -> usize {
        self.list_nodes(directory).iter().filter(|(client, _)| client.get::<Status>("/v1/status", &[]).is_ok()).count()
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        _ = self.build_command("testnet down --directory net").output();
    }
}

#[track_caller]
pub fn assert_success(output: &Output) {
    assert!(
        output.status.success(),
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
}

/// Reads `stream` up to the first line that contains `text`, and returns that line.
fn read_until(stream: &mut Option<impl Read>, text: &str) -> String {
    let lines = BufReader::with_capacity(1, stream.as_mut().unwrap()).lines();
    lines.map(Result::unwrap).find(|line| line.contains(text)).unwrap_or_else(|| panic!("no line contains {text:?}"))
}

#[test]
fn run_cancels_the_optimum_of_a_backlog_and_falls_silent() {
    let fixture = Fixture::new("", "");
    assert_success(&fixture.spawn_run("net", "").wait_with_output().unwrap());
    let report = fixture.read_report();
    let score = &report.score;
    assert_eq!((score.debt_before, score.optimum, score.cancelled), (Amount(35_500), Amount(28_000), Amount(28_000)));
    assert_eq!((report.invoices.backlog_refused_count, report.promises.len()), (1, 5));
    assert_eq!(report.silence.map(|silence| silence.message_count), Some(0));
    assert_eq!(fixture.count_running_nodes("net"), 0);
}

#[test]
fn run_saves_live_invoices_through_every_kind_of_fault() {
    let live_invoices = "100,L1,b,a,5\n700,L2,c,b,5\n1300,L3,d,c,5\n1900,L4,a,d,5\n2000,L5,a,d,999\n";
    let faults = "0,pause,a,500\n600,kill,b,500\n900,pause,b,400\n1200,isolate,c,500\n1800,wipe,d,500\n";
    let fixture = Fixture::new(live_invoices, faults);
    assert_success(&fixture.spawn_run("net", "--target-percent 100").wait_with_output().unwrap());
    let report = fixture.read_report();
    assert_eq!((report.invoices.saved_count, report.invoices.refused_count), (4, 1));
    assert_eq!(report.score.hindsight_percent, Some(100.0));
    let count_starts = |firm| {
        let log = fs::read_to_string(fixture.root.path().join(format!("net/logs/{firm}.log"))).unwrap();
        log.matches("the node is running").count()
    };
    assert_eq!(["a", "b", "c", "d"].map(count_starts), [1, 2, 1, 2]);
}

#[test]
fn warm_up_clears_the_backlog_before_the_first_live_invoice() {
    let fixture = Fixture::new("0,L1,b,a,5\n", "");
    let output = fixture.spawn_run("net", "--warm-up-seconds 2 --target-percent 100").wait_with_output().unwrap();
    assert_success(&output);
    let report = fixture.read_report();
    assert_eq!((report.score.hindsight_percent, report.invoices.saved_count), (Some(100.0), 1));
    assert!(report.phase_seconds.iter().any(|(phase, seconds)| phase == "warm-up" && *seconds >= 2.0));
    let fixture = Fixture::new("", "");
    let output = fixture.spawn_run("net", "--warm-up-seconds 2").wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("needs a workload with live invoices"));
}

#[test]
fn run_survives_a_killed_relay_and_counts_an_unconnected_trustline_against_the_score() {
    // Both relays trade with a, b, c and d. In the loop a, e, f, only e and f have no relay.
    let fixture = Fixture::new(",7,e,a,1\n,8,f,e,1\n,9,a,f,1\n", "0,kill,r,3000\n");
    let relay_trustlines = ["a", "b", "c", "d"].map(|firm| format!("r,{firm},1\ns,{firm},1\n")).concat();
    for (name, rows) in [
        ("firms.csv", "e,E\nf,F\ng,G\nh,H\nr,R\ns,S\n".into()),
        ("trustlines.csv", relay_trustlines + "r,s,1\nr,g,1\ns,g,1\nr,h,1\ns,h,1\ne,a,1\nf,e,1\na,f,1\n"),
    ] {
        let path = fixture.root.path().join(name);
        fs::write(&path, fs::read_to_string(&path).unwrap() + &rows).unwrap();
    }
    assert_success(&fixture.spawn_run("net", "--relay-count 2").wait_with_output().unwrap());
    let Report { workload, score, .. } = fixture.read_report();
    assert_eq!(workload.unconnected_trustlines, [["e", "f"]]);
    assert_eq!((score.optimum, score.cancelled), (Amount(28_300), Amount(28_000)));
}

#[test]
fn run_fails_on_an_invoice_that_its_clients_did_not_send() {
    let fixture = Fixture::new("", "");
    let mut run = fixture.spawn_run("net", "--clearing off");
    read_until(&mut run.stderr, "clearing starts");
    kill_process(Pid::from_child(&run), Signal::STOP).unwrap();
    let (client, _) = &fixture.list_nodes("net")[1];
    let trustlines: Vec<Trustline> = client.list_all("/v1/trustlines", &[]).unwrap();
    let invoice = json!({"trustline_id": trustlines[0].id, "number": "extra", "amount": "1.00"});
    client.post::<Value>("/v1/invoices", &invoice).unwrap();
    kill_process(Pid::from_child(&run), Signal::CONT).unwrap();

    assert!(!run.wait_with_output().unwrap().status.success());
    assert!(
        fixture.read_report().promises[&Promise::P1].violations[0]
            .contains("\"extra\" is saved, but no client sent it")
    );
}

#[test]
fn two_hosts_give_one_report_after_one_is_killed_and_resumed() {
    let fixture = Fixture::new("0,L1,c,b,5\n1500,L2,c,b,5\n1500,L3,d,c,5\n", "");
    let spawn_host = |index, options| {
        fixture.spawn_run(
            &format!("host{index}"),
            &format!("--hosts hosts --host-index {index} --target-percent 100 {options}"),
        )
    };
    let (coordinator, mut worker) = (spawn_host(0, ""), spawn_host(1, ""));
    let journal_path = fixture.root.path().join("host1/run.journal");
    wait_until("an answer is recorded", || {
        fs::read_to_string(&journal_path).is_ok_and(|text| text.lines().count() > 1)
    });
    worker.kill().unwrap();
    worker.wait().unwrap();
    wait_until("the nodes die with the harness", || fixture.count_running_nodes("host1") == 0);

    // The coordinator comes first, because only its output holds the report.
    let resumed = spawn_host(1, "--resume");
    [coordinator, resumed].map(|run| run.wait_with_output().unwrap()).iter().for_each(assert_success);
    let report = fixture.read_report();
    assert_eq!((report.invoices.saved_count, report.score.hindsight_percent), (3, Some(100.0)));
    assert_eq!((report.invoices.latency_ms_by_host.len(), report.invoices.queues.len()), (2, 7));
    assert_eq!(report.resources.unwrap().cpu_seconds.count, 4);
}

fn spawn_hosts(fixture: &Fixture, indexes: &[usize]) -> Vec<Child> {
    let spawn_host = |index| {
        let options = format!("--hosts hosts --host-index {index} --host-timeout-seconds 5 --target-percent 100");
        fixture.spawn_run(&format!("host{index}"), &options)
    };
    indexes.iter().map(spawn_host).collect()
}

/// Returns a fixture with six hosts, of which host 5 runs only a firm e that trades with d outside the loop.
fn create_six_hosts(invoices: &str) -> Fixture {
    let fixture = Fixture::new(invoices, "");
    for (name, text) in
        [("firms.csv", "e,E\n"), ("trustlines.csv", "d,e,500\ne,d,500\n"), ("hosts", &"localhost\n".repeat(4))]
    {
        let path = fixture.root.path().join(name);
        fs::write(&path, fs::read_to_string(&path).unwrap() + text).unwrap();
    }
    fixture
}

/// Asserts that all `runs` fail, with no finding except that host 5 is unchecked. Returns the report.
fn assert_only_the_lost_host_fails(fixture: &Fixture, runs: Vec<Child>) -> Report {
    runs.into_iter().for_each(|run| assert_eq!(run.wait_with_output().unwrap().status.code(), Some(1)));
    let report = fixture.read_report();
    assert_eq!(report.errors, ["host 5: lost, so its ledgers and its clients' answers are not checked"]);
    assert!(Report { errors: Vec::new(), ..report.clone() }.is_success());
    report
}

#[test]
fn the_other_hosts_finish_without_one_that_never_starts() {
    let fixture = create_six_hosts(",7,d,e,3\n,8,e,d,7\n");
    let report = assert_only_the_lost_host_fails(&fixture, spawn_hosts(&fixture, &[0, 1, 2, 3, 4]));
    assert_eq!((report.hosts.lost_indexes, report.score.cancelled), (vec![5], Amount(28_000)));
}

#[test]
fn a_host_that_is_lost_during_clearing_is_checked_from_the_logs_of_its_peers() {
    let fixture = create_six_hosts(",8,e,d,7\n4000,L1,d,e,2\n");
    let mut runs = spawn_hosts(&fixture, &[0, 1, 2, 3, 4, 5]);
    let mut lost_run = runs.pop().unwrap();
    read_until(&mut lost_run.stderr, "clearing starts");
    lost_run.kill().unwrap();
    lost_run.wait().unwrap();
    let report = assert_only_the_lost_host_fails(&fixture, runs);
    assert_eq!((report.hosts.lost_indexes, report.invoices.unsaved_count), (vec![5], 1));
    assert_eq!((report.score.debt_before, report.score.cancelled), (Amount(36_200), Amount(28_000)));
}

#[test]
fn a_trustline_between_hosts_that_cannot_reach_each_other_counts_against_the_score() {
    // Host i runs firm i - 1, and each pair of the 21 firms has a trustline. Hosts 1 and 2 have wrong addresses of each other.
    let mut fixture = Fixture::new("", "");
    fixture.base_port = allocate_port_range(0..1000, 100);
    let write_file = |name: &str, text: String| fs::write(fixture.root.path().join(name), text).unwrap();
    let pairs =
        (0..21).flat_map(|first| (0..21).filter(move |&second| second != first).map(move |second| (first, second)));
    write_file("firms.csv", (0..21).fold("firm,name\n".into(), |text, firm| format!("{text}f{firm},F\n")));
    write_file(
        "trustlines.csv",
        pairs.fold("lender,borrower,limit\n".into(), |text, (first, second)| format!("{text}f{first},f{second},500\n")),
    );
    let invoices = ",1,f0,f1,1\n,2,f1,f2,1\n,3,f2,f0,1\n,4,f3,f4,99\n,5,f4,f5,99\n,6,f5,f3,99\n";
    write_file("invoices.csv", format!("time_ms,invoice_id,creditor,debtor,amount\n{invoices}"));
    let spawn_host = |index: usize| {
        let names = (0..21).map(|other| if index * other == 2 { "127.0.0.2\n" } else { "127.0.0.1\n" });
        write_file(&format!("hosts{index}"), names.collect());
        fixture.spawn_run(
            &format!("host{index}"),
            &format!("--hosts hosts{index} --host-index {index} --target-percent 99"),
        )
    };
    let runs: Vec<_> = (0..21).map(spawn_host).collect();
    let outputs: Vec<_> = runs.into_iter().map(|run| run.wait_with_output().unwrap()).collect();
    outputs.iter().for_each(assert_success);
    assert!(
        String::from_utf8_lossy(&outputs[0].stderr)
            .contains("99.524% of the trustlines are synced; the rest is on hosts [1, 2]")
    );
    let Report { hosts, score, .. } = fixture.read_report();
    assert_eq!((hosts.lost_indexes.len(), hosts.partitioned_trustline_count), (0, 1));
    assert_eq!((score.optimum, score.cancelled), (Amount(30_000), Amount(29_700)));
}

#[test]
fn launch_options_give_nodes_the_books_and_random_addresses() {
    const ADDR_NO_RANDOMIZE: u32 = 0x40000;
    let read_persona = |process: &str| {
        let text = fs::read_to_string(format!("/proc/{process}/personality")).unwrap();
        u32::from_str_radix(text.trim(), 16).unwrap() & ADDR_NO_RANDOMIZE
    };
    let fixture = Fixture::new("", "");
    let arguments =
        format!("testnet up . --directory net --books --random-addresses --base-port {}", fixture.base_port);
    assert_success(&fixture.build_command(&arguments).output().unwrap());
    assert!(fixture.root.path().join("net/nodes/a/ledger.sqlite-books").exists());
    assert_eq!(read_persona(&fixture.list_nodes("net")[0].1.to_string()), read_persona("self"));
}

#[test]
fn interrupting_one_host_stops_the_nodes_of_all() {
    let fixture = Fixture::new("3600000,L1,b,a,5\n", "");
    let mut runs =
        [0, 1].map(|index| fixture.spawn_run(&format!("host{index}"), &format!("--hosts hosts --host-index {index}")));
    read_until(&mut runs[1].stderr, "clearing starts");
    kill_process(Pid::from_child(&runs[1]), Signal::INT).unwrap();
    for (index, run) in runs.into_iter().enumerate() {
        assert!(String::from_utf8(run.wait_with_output().unwrap().stderr).unwrap().contains("interrupted"));
        assert_eq!(fixture.count_running_nodes(&format!("host{index}")), 0);
    }
}

#[test]
fn down_stops_nodes_restarted_by_hand_and_no_others() {
    let [fixture, other] = [(); 2].map(|()| Fixture::new("", ""));
    [&fixture, &other].into_iter().for_each(Fixture::start_network);
    let nodes = fixture.list_nodes("net");
    let status: Status = nodes[0].0.get("/v1/status", &[]).unwrap();
    assert_eq!((status.name.as_str(), status.synced_count, status.clearing), ("a", 2, false));

    nodes[..2].iter().for_each(|&(_, process)| kill_process(process, Signal::KILL).unwrap());
    wait_until("two nodes have exited", || fixture.count_running_nodes("net") == 2);
    let restarted = ["--data-directory net/nodes/a", "--data-directory=net/nodes/b"]
        .map(|argument| fixture.build_command(&format!("run {argument}")).spawn().unwrap());
    wait_until("they run again", || fixture.count_running_nodes("net") == 4);

    assert_success(&fixture.build_command("testnet down --directory net").output().unwrap());
    assert_eq!((fixture.count_running_nodes("net"), other.count_running_nodes("net")), (0, 4));
    restarted.into_iter().for_each(|process| assert_success(&process.wait_with_output().unwrap()));
    let refusal = fixture.spawn_run("net", "").wait_with_output().unwrap().stderr;
    assert!(String::from_utf8(refusal).unwrap().contains("is not from an earlier run"));
}

#[test]
fn demo_links_to_a_running_node_and_cleans_up() {
    let mut command = build_command(&["demo", "--firms", "8", "--base-port", &allocate_ports()]);
    let mut demo = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    read_until(&mut demo.stdout, "P5 holds");
    let link = read_until(&mut demo.stdout, "/#token=");
    let data_directory = PathBuf::from(read_until(&mut demo.stdout, "--data-directory").rsplit(' ').next().unwrap());
    let (url, token) = link.trim().split_once("/#token=").unwrap();
    assert!(Client::new(url, token).get::<Status>("/v1/status", &[]).unwrap().clearing);
    assert!(data_directory.is_dir());

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_success(&demo.wait_with_output().unwrap());
    assert!(TcpStream::connect(url.trim_start_matches("http://")).is_err() && !data_directory.exists());
}

#[test]
fn scenario_says_in_words_what_occurred_and_held() {
    let output = build_command(&["scenario", "backlog", "--firms", "12", "--base-port", &allocate_ports()]).output();
    let output = output.unwrap();
    assert_success(&output);
    let text = String::from_utf8(output.stdout).unwrap();
    for expected in ["P3 holds      A lift changes every debt", "Occurred      600 invoices", "Held          The nodes"]
    {
        assert!(text.contains(expected), "{text}");
    }
}
