//! Currencies without decimals.

use serde_json::json;
use sinbrook_protocol::Amount;

use crate::support::{TestNode, get_error, open_trustline, wait_until};

fn launch_yen_node(name: &str) -> TestNode {
    let mut node = TestNode::create(name);
    (node.config.currency, node.config.clearing) = ("JPY".into(), false);
    node.save_config_and_start();
    node
}

#[test]
fn invoices_and_set_offs_are_whole_yen() {
    let nodes = ["Mill", "Bakery", "Farm"].map(launch_yen_node);
    let trustlines = [0, 1, 2].map(|index| open_trustline(&nodes[index], &nodes[(index + 1) % 3]));
    assert_eq!(get_error(nodes[0].post_invoice(trustlines[0], "1", "10.50")), (422, "invalid".into()));
    for (node, trustline) in nodes.iter().zip(trustlines) {
        node.post_invoice(trustline, "1", "500").unwrap();
    }
    nodes[0].run_json(&["credit-note", "Bakery", "C-1", "0.50"]);
    for node in &nodes {
        node.run_json(&["clearing", "on"]);
    }
    wait_until("the loop is cleared", || nodes[0].get_status().totals.receivable == Amount(50));
    let entries = json!(nodes[1].list_entries(trustlines[1]).unwrap());
    let mut amounts = entries.as_array().unwrap().iter().filter_map(|entry| entry["amount"].as_str());
    assert!(amounts.all(|amount| amount.ends_with(".00")), "{entries}");
}
