//! A mill whose customer, a bakery, pays by bank transfer.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_node::client::ClientError;
use sinbrook_protocol::{Amount, TrustlineId};
use tempfile::TempDir;

use super::files::{Transaction, write_csv};
use crate::support::{TestNode, open_trustline, wait_until};

pub struct Mill {
    pub node: TestNode,
    pub bakery: TestNode,
    pub trustline: TrustlineId,
}

pub fn parse_units(amount: &Value) -> i64 {
    amount.as_str().unwrap().parse::<Amount>().unwrap().0 / 100
}

/// Returns the `effect` of a receipt, or else the error's code.
fn describe_result(result: Result<Value, ClientError>) -> String {
    match result {
        Err(ClientError::Api { code, .. }) => code,
        result => result.unwrap()["effect"].as_str().unwrap().into(),
    }
}

impl Mill {
    /// The bakery owes 1,700.
    pub fn launch() -> Self {
        Self::launch_with_invoices(&[("INV-1041", 500), ("INV-1042", 300), ("2027", 900)])
    }

    pub fn launch_with_invoices(invoices: &[(impl AsRef<str>, i64)]) -> Self {
        let [node, bakery] = ["Stone Mill", "Corner Bakery"].map(TestNode::launch);
        let trustline = open_trustline(&node, &bakery);
        for (number, amount) in invoices {
            node.post_invoice(trustline, number.as_ref(), &amount.to_string()).unwrap();
        }
        Self { node, bakery, trustline }
    }

    /// Returns the units that the bakery owes, and those of them that can be set off.
    pub fn get_debts(&self) -> (i64, i64) {
        wait_until("the mill's outbox is empty", || {
            self.node.get_trustline(self.trustline).is_ok_and(|view| view.synced && view.pending_count == 0)
        });
        let view = self.node.get_trustline(self.trustline).unwrap();
        (view.balance.0 / 100, (view.balance - view.peer.held).0 / 100)
    }

    /// Returns the states of the rows that are not skipped, separated by spaces, or else the error's code.
    pub fn import_file(&self, text: &str) -> String {
        let result = self.node.client.post_bytes::<Value>("/v1/bank-statements", &[], text.as_bytes());
        let Ok(report) = result else { return describe_result(result) };
        let states = report["items"].as_array().unwrap().iter().map(|item| item["state"].as_str().unwrap());
        states.collect::<Vec<_>>().join(" ")
    }

    /// Imports a CSV file with the day, the amount and the text of each of the bakery's `transactions`.
    pub fn import_rows(&self, transactions: &[(i64, i64, &str)]) -> String {
        let transactions = transactions.iter().map(|(day, amount, text)| Transaction::new(*day, *amount, text));
        self.import_file(&write_csv(&transactions.collect::<Vec<_>>()))
    }

    pub fn issue_document(&self, issuer: &TestNode, kind: &str, number: &str, mut fields: Value) -> String {
        [fields["kind"], fields["number"], fields["trustline_id"]] =
            [json!(kind), json!(number), json!(self.trustline)];
        describe_result(issuer.client.post("/v1/documents", &fields))
    }

    pub fn announce_payment(&self, number: &str, amount: i64, invoice: &str) -> String {
        let fields = json!({"amount": amount.to_string(), "invoices": [invoice]});
        let result = self.issue_document(&self.bakery, "announcement", number, fields);
        self.wait_for_bakery_entries();
        result
    }

    /// Posts the bakery's invoice `B-1` to the mill.
    pub fn post_bill(&self, amount: i64) {
        self.bakery.post_invoice(self.trustline, "B-1", &amount.to_string()).unwrap();
        self.wait_for_bakery_entries();
    }

    fn wait_for_bakery_entries(&self) {
        let count_entries = |node: &TestNode| node.get_trustline(self.trustline).unwrap().entry_count;
        wait_until("the mill has the bakery's entries", || count_entries(&self.bakery) <= count_entries(&self.node));
    }

    pub fn type_payment(&self, number: &str, fields: Value) -> String {
        self.issue_document(&self.node, "payment", number, fields)
    }

    pub fn list_items(&self, path: &str) -> Vec<Value> {
        self.node.client.list_all(path, &[]).unwrap()
    }

    pub fn list_transfers(&self) -> Vec<Value> {
        self.list_items("/v1/transfers")
    }

    /// Returns the units of the listed transfers, newest first.
    pub fn list_open_amounts(&self) -> Vec<i64> {
        self.list_transfers().iter().map(|transfer| parse_units(&transfer["amount"])).collect()
    }

    /// Stops the bakery's node, and waits until the mill has noticed that.
    pub fn stop_bakery(&mut self) {
        self.bakery.stop(Signal::TERM);
        wait_until("the bakery is absent", || !self.node.get_trustline(self.trustline).unwrap().connected);
    }

    /// Kills the mill's node, and deletes its files whose name starts with `prefix`.
    pub fn delete_files(&mut self, prefix: &str) {
        self.node.stop(Signal::KILL);
        for entry in fs::read_dir(&self.node.data_directory).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with(prefix) {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    }

    /// Returns a directory with a backup of the mill.
    pub fn write_backup(&self) -> TempDir {
        let directory = tempfile::tempdir().unwrap();
        self.node.run_json(&["backup", directory.path().join("backup").to_str().unwrap()]);
        directory
    }

    /// Restarts the mill from the backup in `directory`, after deleting its files whose name starts with `prefix`.
    pub fn restore_backup(&mut self, directory: &TempDir, prefix: &str) {
        self.delete_files(prefix);
        self.node.run_json(&["restore", directory.path().join("backup").to_str().unwrap()]);
        self.node.start();
    }

    /// Starts a second customer, which owes `amount` for `INV-7`.
    pub fn launch_deli(&self, amount: i64) -> (TestNode, TrustlineId) {
        let deli = TestNode::launch("Deli");
        let trustline = open_trustline(&self.node, &deli);
        self.node.post_invoice(trustline, "INV-7", &amount.to_string()).unwrap();
        (deli, trustline)
    }

    /// Records the first listed transfer as a payment of the deli.
    pub fn record_at_deli(&self) {
        let transfer = &self.list_transfers()[0];
        self.node.run_json(&["confirm-payment", "Deli", "P-1", "--transfer", transfer["id"].as_str().unwrap()]);
    }

    /// Records the listed `transfer` with its defaults.
    pub fn record_transfer(&self, transfer: &Value, decision: Option<&str>) -> String {
        self.type_payment(
            transfer["number"].as_str().unwrap(),
            json!({"transfer": transfer["id"], "decision": decision}),
        )
    }

    pub fn resolve_transfer(&self, transfer: &Value, resolution: &str) -> String {
        let path = format!("/v1/transfers/{}/resolution", transfer["id"].as_str().unwrap());
        describe_result(self.node.client.post(&path, &json!({"resolution": resolution})))
    }
}
