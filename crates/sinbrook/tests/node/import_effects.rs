//! Requests and commands that must leave no effect on later imports, or on the trustline.

use std::io::Read;

use serde_json::Value;
use sinbrook_node::client::Client;

use crate::support::{TestNode, open_trustline, wait_for_agreement};

#[test]
fn expects_set_offs_in_the_accounting_program_only_after_an_export_with_the_full_token() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    mill.post_invoice(trustline, "INV-1", "1000").unwrap();
    bakery.post_invoice(trustline, "B-1", "400").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    let auditor = Client::new(&mill.config.get_api_url(), &mill.config.read_only_api_token);
    let export_query = [("layout", "xero"), ("allow_provisional", "true")];
    for (client, path, query, expected) in [
        (&auditor, "/v1/journal", &[][..], "held"),
        (&mill.client, "/v1/journal", &[], "held"),
        (&auditor, "/v1/notices/export", &export_query, "held"),
        (&mill.client, "/v1/notices/export", &export_query, "already_saved"),
    ] {
        client.get_stream(path, query).unwrap().read_to_end(&mut Vec::new()).unwrap();
        let file = b"counterparty,number,total,open_amount\nBakery,INV-1,1000,600";
        let report: Value = mill.client.post_bytes("/v1/imports", &[("dry_run", "true")], file).unwrap();
        assert_eq!(report["items"][0]["state"], expected, "{path}");
    }
}

#[test]
fn export_to_an_invalid_output_does_not_count_as_exported() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    mill.post_invoice(trustline, "INV-1", "1000").unwrap();
    bakery.post_invoice(trustline, "B-1", "400").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    let directory = tempfile::tempdir().unwrap();
    let long_name = "x".repeat(300);
    for (name, expected) in
        [("missing/x.csv", "held"), (".", "held"), ("x/", "held"), (&long_name, "held"), ("x.csv", "already_saved")]
    {
        let output = format!("{}/{name}", directory.path().display());
        let mut command = mill.build_command(&["export", "xero", "--allow-provisional", "--output", &output]);
        assert_eq!(command.output().unwrap().status.success(), name == "x.csv", "{name}");
        let file = b"counterparty,number,total,open_amount\nBakery,INV-1,1000,600";
        let report: Value = mill.client.post_bytes("/v1/imports", &[("dry_run", "true")], file).unwrap();
        assert_eq!(report["items"][0]["state"], expected, "{name}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[test]
fn books_no_statement_if_a_later_one_is_malformed_or_unconfirmed() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    mill.post_invoice(trustline, "INV-1", "500").unwrap();
    let (directory, header) = (tempfile::tempdir().unwrap(), "value_date,counterparty,amount,reference");
    let [valid_path, invalid_path] =
        ["valid.csv", "invalid.csv"].map(|name| directory.path().join(name).display().to_string());
    std::fs::write(&valid_path, format!("{header}\n2027-01-05,Bakery,500,Invoice INV-1")).unwrap();
    for rest in ["\n2027-01-06,Bakery,5x0,Invoice INV-2", ",Returned\n2027-01-06,Bakery,50,Invoice INV-2,yes"] {
        std::fs::write(&invalid_path, format!("{header}{rest}")).unwrap();
        assert!(mill.run_failing(&["bank-statement", &valid_path, &invalid_path]).contains("invalid.csv"));
        assert_eq!(mill.get_trustline(trustline).unwrap().balance.to_string(), "500.00");
    }
}
