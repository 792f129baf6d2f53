//! Complete exports between an accounting program, which the tests model, and real nodes.

use std::collections::BTreeMap;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use sinbrook_protocol::{Amount, TrustlineId};

use crate::import::run_import;
use crate::support::{TestNode, format_day, open_trustline, wait_for_agreement, wait_until};

/// Returns an export with `rows` of customer, number and open amount, which are inside their clearing windows.
fn build_export(rows: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let dates = format!("{},{}", format_day(-10), format_day(30));
    let rows: String = rows.into_iter().map(|row| format!("{},{dates}\n", row.as_ref())).collect();
    format!("Name,Number,Open Amount,Date,Due Date\n{rows}")
}

fn build_import(node: &TestNode, options: &[&str]) -> Command {
    node.build_command(&[&["import", "--complete", "--posted-through", &format_day(-1)], options].concat())
}

/// Returns the standard error of an import of `text` that must fail.
#[track_caller]
fn read_failure(mut command: Command, text: &str) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let output = command.arg(file.path()).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// Waits until the peer's debt and its clearable part are `expected`.
#[track_caller]
fn wait_for_amounts(node: &TestNode, trustline: TrustlineId, expected: [&str; 2]) {
    let read_amounts = || {
        node.get_trustline(trustline).map(|view| [view.balance, view.peer.clearable].map(|amount| amount.to_string()))
    };
    wait_until(&format!("the amounts are {expected:?}"), || read_amounts().is_ok_and(|amounts| amounts == expected));
}

#[test]
fn month_with_each_accounting_layout_agrees() {
    for layout in [&["xero"][..], &["quickbooks"], &["sage", "--clearing-account", "1250"], &["odoo"]] {
        let [bakery, mill] = ["Bakery", "Mill"].map(TestNode::launch);
        let trustline = open_trustline(&bakery, &mill);
        mill.run_json(&["account", "Bakery", "B1"]);
        mill.run_json(&["source", "books"]);
        let mut open_amounts = BTreeMap::from([("M-1", Amount(100_000)), ("M-2", Amount(20_000))]);
        let format_export =
            |amounts: &BTreeMap<_, _>| build_export(amounts.iter().map(|(number, open)| format!("B1,{number},{open}")));
        assert!(
            read_failure(mill.build_command(&["import", "--complete"]), &format_export(&open_amounts))
                .contains("--posted-through")
        );
        assert!(run_import(build_import(&mill, &[]), &format_export(&open_amounts)).0);
        wait_for_amounts(&mill, trustline, ["1200.00"; 2]);

        // The bakery's invoice is set off, and it pays the other one by transfer before the mill has booked that.
        bakery.post_invoice(trustline, "B-1", "400").unwrap();
        wait_for_amounts(&mill, trustline, ["800.00"; 2]);
        wait_until("the set-off has a notice", || mill.run_json(&["notices"])["items"][0].is_object());
        let invoices: Vec<Value> = mill.client.list_all("/v1/invoices", &[("direction", "receivable")]).unwrap();
        let set_off_number = ["M-1", "M-2"].into_iter().filter(|number| {
            invoices.iter().any(|invoice| invoice["number"] == *number && invoice["remainder"] != invoice["amount"])
        });
        assert_eq!(Vec::from_iter(set_off_number), ["M-1"]);
        open_amounts.remove("M-2");
        assert!(run_import(build_import(&mill, &[]), &format_export(&open_amounts)).0);
        wait_for_amounts(&mill, trustline, ["600.00"; 2]);

        let output = mill.build_command(&[&["export", "--allow-provisional"], layout].concat()).output().unwrap();
        assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("400.00"), "{output:?}");
        assert!(read_failure(build_import(&mill, &[]), &format_export(&open_amounts)).contains("--set-offs-through 1"));
        let message = read_failure(build_import(&mill, &["--set-offs-through", "1"]), &format_export(&open_amounts));
        assert!(message.contains("400.00 more open than the attested set-offs leave"), "{message}");
        open_amounts.insert("M-1", Amount(60_000));
        assert!(
            run_import(build_import(&mill, &["--set-offs-through", &format_day(0)]), &format_export(&open_amounts)).0
        );
        wait_for_agreement(&bakery, &mill, trustline);
        wait_for_amounts(&mill, trustline, ["600.00"; 2]);
    }
}

#[test]
fn repeat_after_a_kill_leaves_the_exact_balances() {
    let [mut mill, bakery, mut farm] = ["Mill", "Bakery", "Farm"].map(TestNode::launch);
    let trustlines = [&bakery, &farm].map(|peer| open_trustline(peer, &mill));
    let first_import = mill.build_command(&["import", "--complete", "--posted-through", &format_day(-2)]);
    assert!(run_import(first_import, &build_export(["Bakery,PAID,700", "Farm,PAID,700"])).0);
    farm.stop(Signal::TERM);
    let export = build_export((0..4000).map(|number| format!("{},{number},2", ["Bakery", "Farm"][number % 2])));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &export).unwrap();
    let mut import =
        build_import(&mill, &[]).arg(file.path()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the import has started", || bakery.get_trustline(trustlines[0]).unwrap().balance != Amount(-70_000));
    mill.stop(Signal::KILL);
    import.wait().unwrap();
    mill.start();
    assert!(run_import(build_import(&mill, &[]), &export).0);
    farm.start();
    trustlines.into_iter().for_each(|trustline| wait_for_amounts(&mill, trustline, ["4000.00"; 2]));
}

#[test]
fn source_reaches_a_later_trustline_and_outlasts_an_empty_disk() {
    let [mut mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    assert!(mill.run_failing(&["source", "bank"]).contains("option from"));
    mill.run_json(&["source", "books"]);
    let trustline = open_trustline(&mill, &bakery);
    mill.post_invoice(trustline, "M-1", "100").unwrap();
    wait_for_amounts(&mill, trustline, ["100.00", "0.00"]);
    assert!(run_import(build_import(&mill, &[]), &build_export(["Bakery,M-2,50"])).0);

    mill.stop(Signal::KILL);
    let ledger_files = std::fs::read_dir(&mill.data_directory).unwrap().map(|entry| entry.unwrap().path());
    ledger_files
        .filter(|path| path.to_string_lossy().contains("ledger.sqlite"))
        .for_each(|path| std::fs::remove_file(path).unwrap());
    mill.start();
    wait_until("the log has caught up", || {
        mill.client.get::<Value>("/v1/source", &[]).is_ok_and(|status| status["posted_through"] == format_day(-1))
    });
    assert!(mill.run_failing(&["source", "bank", "--from", &format_day(-5)]).contains(&format_day(0)));
    assert_eq!(mill.run_json(&["source", "bank"])["from"], format_day(0));
}

#[test]
fn payables_and_exclusions_bound_what_is_clearable() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    assert!(run_import(build_import(&mill, &[]), &build_export(["Bakery,M-1,1000", "Bakery,M-2,300"])).0);
    let payables = format!("Aged Payables\n{}", build_export(["Mill,m1,600", "Mill,M-2,300"]));
    assert!(read_failure(build_import(&bakery, &[]), &payables).contains("--side payables"));
    assert!(
        run_import(build_import(&bakery, &["--side", "payables", "--next-payment-run", &format_day(5)]), &payables).0
    );
    wait_for_amounts(&mill, trustline, ["1300.00", "900.00"]);
    assert!(run_import(build_import(&bakery, &[]), &payables.replace("600", "500")).0);
    mill.run_json(&["exclude", "Bakery", "m-2"]);
    wait_for_amounts(&mill, trustline, ["1300.00", "500.00"]);
    mill.run_json(&["exclude", "Bakery", "M-2", "--release"]);
    wait_for_amounts(&mill, trustline, ["1300.00", "800.00"]);
}

#[test]
fn filtered_export_closes_nothing_until_it_is_confirmed() {
    let (mill, customers) = (TestNode::launch("Mill"), ["Ash", "Birch", "Cedar", "Elm", "Fir", "Oak"]);
    let peers = customers.map(TestNode::launch);
    let trustlines = peers.each_ref().map(|peer| open_trustline(&mill, peer));
    let rows = customers.map(|name| format!("{name},{name}-1,100"));
    assert!(run_import(build_import(&mill, &[]), &build_export(&rows)).0);
    trustlines.into_iter().for_each(|trustline| wait_for_amounts(&mill, trustline, ["100.00"; 2]));
    assert!(read_failure(build_import(&mill, &[]), &build_export(&rows[..1])).contains("5 of the 6 customers"));
    assert!(run_import(build_import(&mill, &["--yes"]), &build_export(&rows[..1])).0);
    wait_for_amounts(&mill, trustlines[5], ["0.00"; 2]);
}

#[test]
fn change_from_books_loses_no_pending_credit_note() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    assert!(run_import(build_import(&mill, &[]), &build_export(["Bakery,M-1,1000"])).0);
    mill.run_json(&["credit-note", "Bakery", "CN-1", "50"]);
    let id = mill.run_json(&["transfers", "--all"])["items"][0]["id"].as_str().unwrap().to_owned();
    assert!(mill.run_failing(&["source", "bank"]).contains(&id));
    mill.run_json(&["resolve-transfer", &id, "dismiss"]);
    mill.run_json(&["source", "bank"]);
    mill.run_json(&["credit-note", "Bakery", "CN-1", "50"]);
    wait_for_amounts(&mill, trustline, ["950.00"; 2]);
}

#[test]
fn debtor_that_announces_each_transfer_has_overdue_invoices_set_off() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    let export = build_export(["Bakery,M-1,1000"]).replace(&format_day(30), &format_day(-2));
    assert!(run_import(build_import(&mill, &[]), &export).0);
    for (switch, clearable) in [("on", "1000.00"), ("off", "0.00")] {
        bakery.run_json(&["set-off", "Mill", "--payment-run", switch]);
        wait_for_amounts(&mill, trustline, ["1000.00", clearable]);
        assert_eq!(mill.get_trustline(trustline).unwrap().peer.payment_run, switch == "on");
    }
}
