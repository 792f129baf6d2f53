//! Half of the firms of a network stop, sleep or are killed within one second in the middle of clearing.
//!
//! `FIRM_COUNT`, `OUTAGE_SECONDS` and `SEED` select another run. Over 24 firms need a `BASE_PORT` with two free ports
//! for each.

use std::collections::BTreeMap;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_client::api::{Status, Trustline};
use sinbrook_protocol::Amount;
use sinbrook_simulator::workload::Workload;

use crate::invitations::launch_without_listener;
use crate::proxy::Proxy;
use crate::support::{TestNode, open_trustline, wait_for_agreement, wait_until, wait_with_timeout};
use crate::testnet::{Fixture, assert_success};

/// The signal for each of six consecutive firms.
const SIGNALS: [Option<Signal>; 6] = [Some(Signal::TERM), None, Some(Signal::STOP), None, Some(Signal::KILL), None];

struct Firm {
    id: String,
    client: Client,
    pid: Pid,
    signal: Option<Signal>,
}

fn read_variable(name: &str, default: &str) -> String {
    std::env::var(name).unwrap_or_else(|_| default.into())
}

impl Firm {
    fn get_status(&self) -> Option<Status> {
        self.client.get("/v1/status", &[]).ok()
    }

    fn set_clearing(&self, is_enabled: bool) {
        self.client.put::<Value>("/v1/clearing", &json!({"enabled": is_enabled})).unwrap();
    }

    fn post_backlog(&self, workload: &Workload) {
        let trustlines = self.client.list_all::<Trustline>("/v1/trustlines", &[]).unwrap();
        let ids: BTreeMap<_, _> = trustlines.into_iter().map(|item| (item.peer_name, item.id)).collect();
        let invoices = workload.get_backlog().iter();
        let items: Vec<Value> = (invoices
            .filter(|invoice| workload.firms[workload.get_creditor(invoice)].id == self.id))
        .map(|invoice| {
            let id = ids[&workload.firms[workload.get_debtor(invoice)].id];
            json!({"trustline_id": id, "number": invoice.id, "amount": invoice.amount})
        })
        .collect();
        self.client.post::<Value>("/v1/invoices/batch", &json!({"items": items})).unwrap();
    }

    /// Ends the firm's outage. Returns the new process, if it needs one.
    fn resume(&self, fixture: &Fixture) -> Option<Child> {
        if self.signal? == Signal::STOP {
            kill_process(self.pid, Signal::CONT).unwrap();
            return None;
        }
        let mut command = fixture.build_command(&format!("run --data-directory net/nodes/{}", self.id));
        Some(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

/// Waits until every firm is synced and has nothing pending or reserved. Returns their net positions.
fn wait_until_at_rest(firms: &[Firm]) -> Vec<Amount> {
    let is_at_rest = |status: Status| {
        (status.synced_count, status.pending_count, status.reservation_count) == (status.trustline_count, 0, 0)
    };
    wait_until("nothing is open", || firms.iter().all(|firm| firm.get_status().is_some_and(is_at_rest)));
    firms
        .iter()
        .map(|firm| firm.get_status().map(|status| status.totals.receivable - status.totals.payable).unwrap())
        .collect()
}

/// Starts clearing, and signals half of the firms once a sample has had several lifts and has more of them open.
fn stop_half_during_clearing(firms: &[Firm]) {
    std::thread::scope(|scope| firms.iter().for_each(|firm| drop(scope.spawn(|| firm.set_clearing(true)))));
    wait_until("lifts are running", || {
        let sample: Vec<Status> = firms.iter().take(12).filter_map(Firm::get_status).collect();
        let committed_count: u64 = sample.iter().map(|status| status.statistics.committed_lift_count).sum();
        let open_count: u64 = sample.iter().map(|status| status.statistics.open_lift_count).sum();
        committed_count >= 12 && (open_count >= 3 || sample.iter().all(|status| status.idle))
    });
    for firm in firms {
        firm.signal.into_iter().for_each(|signal| kill_process(firm.pid, signal).unwrap());
    }
}

/// Returns the number of reservations that the running firms show to their owners.
fn count_waiting_reservations(firms: &[Firm]) -> usize {
    let running_firms = firms.iter().filter(|firm| firm.signal.is_none());
    let items = running_firms.flat_map(|firm| firm.client.list_all::<Value>("/v1/reservations", &[]).unwrap());
    let assert_item = |item: &Value| {
        assert!(firms.iter().any(|firm| item["awaited_peer_name"] == firm.id), "{item}");
        assert_eq!(item["is_deadline_near"], false);
    };
    items.inspect(assert_item).count()
}

#[test]
fn closing_time_in_the_middle_of_clearing_changes_no_net_position() {
    let mut fixture = Fixture::new("", "");
    fixture.base_port = read_variable("BASE_PORT", &fixture.base_port);
    let (firm_count, seed) = (read_variable("FIRM_COUNT", "24"), read_variable("SEED", "0"));
    let arguments = format!("testnet generate uniform --firms {firm_count} --seed {seed} --output-directory .");
    assert_success(&fixture.build_command(&arguments).output().unwrap());
    let workload = Workload::read(fixture.root.path()).unwrap();
    fixture.start_network();
    let nodes = workload.firms.iter().zip(fixture.list_nodes("net")).zip(SIGNALS.into_iter().cycle());
    let firms: Vec<Firm> =
        nodes.map(|((firm, (client, pid)), signal)| Firm { id: firm.id.clone(), client, pid, signal }).collect();
    firms.iter().for_each(|firm| firm.post_backlog(&workload));
    let net_positions = wait_until_at_rest(&firms);

    stop_half_during_clearing(&firms);
    std::thread::sleep(Duration::from_secs(read_variable("OUTAGE_SECONDS", "12").parse().unwrap()));
    let waiting_count = count_waiting_reservations(&firms);
    let children: Vec<Child> = firms.iter().filter_map(|firm| firm.resume(&fixture)).collect();
    let resumed_at = Instant::now();
    for firm in &firms {
        wait_until("the firm is back", || firm.get_status().is_some());
        firm.set_clearing(false);
    }
    // A lift can pass the firms between two of their polls, but cannot start during the second wait.
    wait_until_at_rest(&firms);
    println!("{waiting_count} reservations waited at running firms; all resolved within {:?}", resumed_at.elapsed());
    assert_eq!(wait_until_at_rest(&firms), net_positions);
    assert!(firms.iter().all(|firm| firm.client.list_all::<Value>("/v1/splits", &[]).unwrap().is_empty()));
    drop(fixture);
    children.into_iter().for_each(|mut child| _ = child.wait());
}

/// A proxy passes the frames of firm 4 only between two polls, so no schedule lets the lift end before the signals.
#[test]
fn closing_time_with_a_lift_that_is_held_open_changes_no_net_position() {
    let mut gated_node = TestNode::create("4");
    let proxy = Proxy::launch_node(&mut gated_node);
    let ([first, second, third], [upstream, downstream]) =
        (["0", "1", "2"].map(TestNode::launch), ["3", "5"].map(launch_without_listener));
    let mut nodes = [first, second, third, upstream, gated_node, downstream];
    nodes[4].run_json(&["clearing", "off"]);
    let trustlines = [0, 1, 2, 3, 4, 5].map(|index| {
        let (creditor, debtor) = (&nodes[index], &nodes[(index + 1) % 6]);
        let is_listening = creditor.config.listen_address.is_some();
        let trustline = if is_listening { open_trustline(creditor, debtor) } else { open_trustline(debtor, creditor) };
        creditor.post_invoice(trustline, "1", "100.00").unwrap();
        wait_for_agreement(creditor, debtor, trustline);
        trustline
    });
    let is_reserved = |node: &TestNode| node.get_trustline(trustlines[4]).unwrap().reserved > Amount::ZERO;
    proxy.lock_state().chunk_limit = Some(0);
    nodes[4].run_json(&["clearing", "on"]);
    wait_until("both ends have the reservation", || {
        let chunk_count = proxy.lock_state().chunk_count;
        let is_held = nodes[4..].iter().all(is_reserved);
        if !is_held {
            proxy.lock_state().chunk_limit = Some(chunk_count);
        }
        is_held
    });

    nodes[2].send_signal(Signal::STOP);
    nodes[4].stop(Signal::KILL);
    assert!(nodes[0].stop(Signal::TERM).success());
    assert!(is_reserved(&nodes[5]), "no lift is interrupted");
    proxy.lock_state().chunk_limit = None;
    nodes[2].send_signal(Signal::CONT);
    [0, 4].into_iter().for_each(|index| nodes[index].start());
    let is_cleared = |status: Status| {
        (status.totals.receivable, status.totals.payable, status.reservation_count) == (Amount::ZERO, Amount::ZERO, 0)
    };
    wait_with_timeout("the loop is cancelled", Duration::from_secs(600), || {
        nodes.iter().map(TestNode::get_status).all(is_cleared)
    });
    assert!(nodes.iter().all(|node| node.client.list_all::<Value>("/v1/splits", &[]).unwrap().is_empty()));
}
