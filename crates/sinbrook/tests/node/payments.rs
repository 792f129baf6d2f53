//! Bank statements and their questions on real nodes. `sinbrook_reconciliation::payments` has the scenarios of each rule.

use std::fs;

use jiff::ToSpan;
use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_formats::calendar::{read_wall_clock, to_civil_date};
use sinbrook_protocol::TrustlineId;

use crate::answers::{list_field, restore_backup, stop_peer, write_backup};
use crate::documents::Firms;
use crate::format::{extract_fixture, load_node, restore_fixture, start_nodes};
use crate::support::{TestNode, open_trustline, wait_for_agreement, wait_until};

/// Returns the day that is `day_count` days before today.
fn format_day(day_count: i64) -> String {
    (to_civil_date(read_wall_clock().get_date()) - day_count.days()).to_string()
}

/// Writes a statement whose `rows` have an age in days, and then a name, an amount and a text. Returns its path.
fn write_statement(node: &TestNode, name: &str, rows: &[(i64, &str)]) -> String {
    let path = node.data_directory.with_extension(name);
    let lines = rows.iter().map(|(age, row)| format!("{},{row}\n", format_day(*age)));
    fs::write(&path, format!("date,counterparty,amount,reference\n{}", String::from_iter(lines))).unwrap();
    path.to_str().unwrap().into()
}

/// Runs `bank-statement`, and returns the state of each row of its first file.
fn import_statement(node: &TestNode, arguments: &[&str]) -> Value {
    let output = node.build_command(&[&["bank-statement", "--json"], arguments].concat()).output().unwrap();
    let report = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().next();
    let report = report.unwrap_or_else(|| panic!("{output:?}")).unwrap();
    report["items"].as_array().unwrap().iter().map(|item| item["state"].clone()).collect()
}

fn find_transfer(node: &TestNode) -> String {
    list_field(node, "/v1/transfers", "id")[0].as_str().unwrap().into()
}

fn launch_with_bank() -> Firms {
    let firms = Firms::launch();
    firms.mill.run_json(&["source", "bank", "--from", &format_day(3)]);
    firms
}

#[test]
fn books_whole_days_once_across_a_kill_and_a_restore() {
    let firms = &mut launch_with_bank();
    let Firms { mill, bakery, .. } = firms;
    let backup = write_backup(mill);
    let path =
        write_statement(mill, "csv", &[(3, "Bakery,30,A"), (2, "Holding,20,Invoice B-7"), (0, "Bakery,5,Flour")]);
    let arguments = [&*path, "--posted-through", &format_day(1)];
    mill.run_json(&["invoice", "Bakery", "B-7", "20"]);
    assert_eq!(import_statement(mill, &[&arguments[..], &["--dry-run"]].concat()), json!(["new", "unmatched", "held"]));
    stop_peer(mill, bakery);
    assert_eq!(import_statement(mill, &arguments), json!(["queued", "unmatched", "held"]));
    mill.stop(Signal::KILL);
    mill.start();
    assert_eq!(import_statement(mill, &arguments), json!(["already_saved", "unmatched", "already_saved"]));
    mill.run_json(&["resolve-transfer", &find_transfer(mill), "record"]);
    bakery.start();
    assert_eq!(firms.get_debt_and_hold()[0], "120.00");

    let Firms { mill, bakery, .. } = firms;
    stop_peer(mill, bakery);
    restore_backup(mill, &backup);
    mill.start();
    assert!(mill.run_failing(&["bank-statement", &path]).contains("was restored"));
    mill.run_json(&["clearing", "on"]);
    import_statement(mill, &[&path, "--posted-through", &format_day(0)]);
    bakery.start();
    assert_eq!(firms.get_debt_and_hold()[0], "115.00");
    for path in ["/v1/transfers", "/v1/refusals"] {
        assert_eq!(list_field(&firms.mill, path, "number"), json!([]), "{path}");
    }
}

#[test]
fn restored_node_asks_before_it_books_a_payment_that_its_log_may_have() {
    let firms = &mut Firms::launch();
    let Firms { mill, bakery, .. } = firms;
    let backup = write_backup(mill);
    let build_arguments = |number| ["confirm-payment", "Bakery", number, "--unannounced", "--amount", "40"];
    mill.run_json(&build_arguments("BANK-1"));
    stop_peer(mill, bakery);
    restore_backup(mill, &backup);
    mill.start();
    assert!(mill.run_failing(&build_arguments("Flour")).contains("was restored"));
    bakery.start();
    assert_eq!(firms.get_debt_and_hold()[0], "110.00");
    firms.mill.run_json(&build_arguments("Bread"));
    assert_eq!(firms.get_debt_and_hold()[0], "70.00");
}

#[test]
fn posts_nothing_of_files_of_which_one_is_malformed() {
    let firms @ Firms { mill, .. } = &launch_with_bank();
    let first = write_statement(mill, "first", &[(3, "Bakery,30,A")]);
    let second = write_statement(mill, "second", &[(2, "Bakery,thirty,A")]);
    let message = mill.run_failing(&["bank-statement", &first, &second, "--posted-through", &format_day(1)]);
    assert!(message.contains("second") && message.contains("thirty"), "{message}");
    let message = mill.run_failing(&["bank-statement", &first, "--posted-through", &format_day(-1)]);
    assert!(message.contains("after today"), "{message}");
    let path = write_statement(mill, "third", &[(3, "Bakery,,A"), (3, "Tenant,5,Rent")]);
    let warning = mill.run_json(&["bank-statement", &path])["warnings"][0].take();
    assert_eq!(warning, "row 2 names \"Bakery\" and has no amount, so it is skipped");
    assert!(mill.run_failing(&["posted-through", &format_day(1)]).contains("only a bank statement"));
    assert_eq!(firms.get_debt_and_hold(), ["150.00", "0.00"]);
}

#[test]
fn fails_if_a_gap_keeps_the_attested_days_from_being_booked() {
    let firms @ Firms { mill, .. } = &launch_with_bank();
    let path = write_statement(mill, "csv", &[(1, "Bakery,30,A")]);
    let arguments = ["bank-statement", &path, "--posted-through", &format_day(1)];
    assert!(mill.run_failing(&arguments).contains(&format_day(3)));
    mill.run_json(&[&arguments[..], &["--from", &format_day(3)]].concat());
    assert_eq!(firms.get_debt_and_hold()[0], "120.00");
}

#[test]
fn no_attestation_ends_a_listed_credit_that_was_never_entered() {
    let (yesterday, today) = (format_day(1), format_day(0));
    let commands: [&[&str]; 3] = [
        &["posted-through", &yesterday],
        &["source", "bank", "--from", &today],
        &["import", "--posted-through", &yesterday],
    ];
    for command in commands {
        let firms @ Firms { mill, .. } = &Firms::launch();
        import_statement(mill, &[&write_statement(mill, "csv", &[(1, "Bakery,70,Flour")])]);
        let path = mill.data_directory.with_extension("sales");
        fs::write(&path, "Customer,Number,Amount\n").unwrap();
        mill.run_json(&[command, path.to_str().filter(|_| command[0] == "import").as_slice()].concat());
        assert_eq!(list_field(mill, "/v1/transfers", "amount"), json!(["70.00"]), "{command:?}");
        mill.run_json(&["resolve-transfer", &find_transfer(mill), "record"]);
        assert_eq!(firms.get_debt_and_hold()[0], "80.00");
    }
}

#[test]
fn new_trustline_starts_at_the_last_imported_day() {
    let Firms { mill, .. } = &launch_with_bank();
    import_statement(
        mill,
        &[&write_statement(mill, "first", &[(3, "Bakery,30,A")]), "--posted-through", &format_day(2)],
    );
    let deli = TestNode::launch("Deli");
    let trustline = open_trustline(mill, &deli);
    mill.post_invoice(trustline, "D-1", "80").unwrap();
    let path = write_statement(mill, "second", &[(1, "Deli,30,D-1")]);
    assert_eq!(import_statement(mill, &[&path, "--posted-through", &format_day(1)]), json!(["saved"]));
    let view = json!(mill.get_trustline(trustline).unwrap());
    assert_eq!([&view["balance"], &view["peer"]["clearable"]], ["50.00", "0.00"]);
}

#[test]
fn records_a_transfer_once_in_parts_and_at_another_firm() {
    let firms @ Firms { mill, .. } = &Firms::launch();
    let deli = TestNode::launch("Deli");
    let trustline = open_trustline(mill, &deli);
    mill.post_invoice(trustline, "D-1", "80").unwrap();
    import_statement(mill, &[&write_statement(mill, "csv", &[(1, "Bakery,70,Flour")])]);
    for (peer, amount) in [("Bakery", "40"), ("Deli", "30")] {
        let arguments = ["confirm-payment", peer, "P", "--amount", amount, "--transfer", &find_transfer(mill)];
        assert_eq!([(); 2].map(|()| mill.run_json(&arguments)["effect"].take()), ["new", "repeat"]);
        assert!(mill.run_failing(&["resolve-transfer", arguments[6], "dismiss"]).contains("resolved already"));
    }
    assert_eq!(list_field(mill, "/v1/transfers", "id"), json!([]));
    assert_eq!(firms.get_debt_and_hold()[0], "110.00");
    assert_eq!(mill.get_trustline(trustline).unwrap().balance.to_string(), "50.00");
}

#[test]
fn refused_recording_leaves_its_transfer_open() {
    let firms @ Firms { mill, .. } = &Firms::launch();
    mill.run_json(&["limit", "Bakery", "--accepted-limit", "0"]);
    import_statement(mill, &[&write_statement(mill, "csv", &[(1, "Bakery,400,Flour")])]);
    let id = find_transfer(mill);
    let arguments = ["confirm-payment", "Bakery", "T", "--transfer", &id, "--amount", "300", "--invoice", "unknown"];
    assert!(mill.run_failing(&arguments).contains("not on this trustline"));
    assert_eq!(list_field(mill, "/v1/transfers", "amount"), json!(["400.00"]));
    mill.run_json(&["resolve-transfer", &id, "record", "--amount", "300", "--raise-limit"]);
    assert_eq!(list_field(mill, "/v1/transfers", "amount"), json!(["100.00"]));
    assert_eq!(firms.get_debt_and_hold()[0], "-150.00");
}

#[test]
fn own_debit_keeps_its_invoice_out_of_a_lift_and_shows_an_overpayment_to_both_firms() {
    let firms @ Firms { mill, bakery, trustline } = &Firms::launch();
    mill.run_json(&["invoice", "Bakery", "M-1", "400"]);
    firms.get_debt_and_hold();
    assert_eq!(
        import_statement(bakery, &[&write_statement(bakery, "first", &[(0, "Mill,-400,M-1")])]),
        json!(["saved"])
    );
    let farm = TestNode::launch("Farm");
    farm.post_invoice(open_trustline(&farm, mill), "F", "5000").unwrap();
    bakery.post_invoice(open_trustline(bakery, &farm), "K", "5000").unwrap();
    wait_until("the loop is cleared", || mill.get_trustline(*trustline).unwrap().balance.0 <= 40_000);
    mill.run_json(&["finalize", "Bakery"]);
    assert_eq!(firms.get_debt_and_hold()[0], "400.00");

    import_statement(bakery, &[&write_statement(bakery, "second", &[(0, "Mill,-100,Invoice A")])]);
    firms.get_debt_and_hold();
    for (node, account) in [(mill, "receivables"), (bakery, "payables")] {
        assert_eq!(json!(node.get_trustline(*trustline).unwrap())[account]["paid_twice"], "100.00", "{account}");
    }
}

#[test]
fn customer_that_was_never_owed_anything_is_asked_before_its_debt_rises() {
    let firms @ Firms { bakery, .. } = &Firms::launch();
    for arguments in
        [&["confirm-payment", "Mill", "P", "--unannounced", "--amount", "50"][..], &["credit-note", "Mill", "N", "50"]]
    {
        assert!(bakery.run_failing(arguments).contains("raises its own debt"));
    }
    assert_eq!(firms.get_debt_and_hold()[0], "150.00");
}

#[test]
fn imports_one_row_without_loading_the_open_rows_of_its_customer() {
    /// SQLite's caches take less.
    const MAX_GROWTH_KIBIBYTES: u64 = 8 << 10;
    let firms = &mut launch_with_bank();
    let texts = Vec::from_iter((1..=30_000).map(|units| format!("Bakery,-{units},Bread")));
    let rows = Vec::from_iter(texts.iter().map(|text| (3, &**text)));
    import_statement(&firms.mill, &[&write_statement(&firms.mill, "large", &rows)]);
    firms.mill.stop(Signal::TERM);
    firms.mill.start();
    let mill = &firms.mill;
    let read_peak = || -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", mill.get_pid().as_raw_nonzero())).unwrap();
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim_end_matches("kB").trim().parse().ok()).unwrap()
    };
    wait_until("the outbox is empty", || mill.get_status().pending_count == 0);
    let path = write_statement(mill, "small", &[(3, "Bakery,7,Cake")]);
    // The first parse loads the vocabulary. This import fails before it reads a log.
    mill.run_failing(&["bank-statement", &path, "--posted-through", &format_day(-1)]);
    let initial_peak = read_peak();
    assert_eq!(import_statement(mill, &[&path, "--posted-through", &format_day(3)]), json!(["saved"]));
    let page = mill.run_json(&["transfers"]);
    assert!(page["items"].as_array().unwrap().len() == 100 && page["next_cursor"].is_string());
    // The kernel's counts are approximate, so the peak can fall by a few pages.
    let growth = read_peak().saturating_sub(initial_peak);
    assert!(growth < MAX_GROWTH_KIBIBYTES, "one row and one page raised the peak memory by {growth} KiB");
}

#[test]
fn asks_about_a_skipped_credit_once_its_invoice_arrives_after_a_restart() {
    let Firms { mut mill, bakery: _bakery, .. } = launch_with_bank();
    let path = write_statement(&mill, "bank.csv", &[(3, "Holding,120.00,INV-2001")]);
    assert_eq!(import_statement(&mill, &[&path, "--posted-through", &format_day(1)]), json!([]));
    mill.stop(Signal::KILL);
    mill.start();
    mill.run_json(&["invoice", "Bakery", "INV-2001", "150"]);
    wait_until("the credit is a question", || list_field(&mill, "/v1/transfers", "amount") == json!(["120.00"]));
    assert_eq!(import_statement(&mill, &[&path]), json!(["unmatched"]));
    assert_eq!(list_field(&mill, "/v1/transfers", "amount"), json!(["120.00"]));
}

/// Release 0.4.0 has stored a credit of 120 from the florist's parent for INV-102, which the nursery had not posted.
#[test]
fn asks_about_a_credit_of_an_earlier_release_once_its_invoice_arrives() {
    let archive = extract_fixture("format-5-release.tar.gz");
    let mut nodes = ["nursery", "florist"].map(|name| load_node(&archive, name));
    start_nodes(&mut nodes);
    let [nursery, florist] = &nodes;
    let trustline = TrustlineId::from_keys(nursery.public_key, florist.public_key);
    wait_for_agreement(nursery, florist, trustline);
    let post_invoice = |number, date| nursery.run_json(&["invoice", "florist", number, "150", "--issue-date", date]);
    post_invoice("INV-104", "2027-01-06");
    assert_eq!(list_field(nursery, "/v1/transfers", "amount"), json!([]));
    post_invoice("INV-102", "2027-01-06");
    assert_eq!(list_field(nursery, "/v1/transfers", "amount"), json!(["120.00"]));
    nursery.run_json(&["resolve-transfer", &find_transfer(nursery), "record"]);
    post_invoice("INV-102", "2027-01-06");
    assert_eq!(list_field(nursery, "/v1/transfers", "amount"), json!([]));
    assert_eq!(list_field(nursery, "/v1/invoices", "remainder"), json!(["30.00", "150.00", "600.00"]));
}

/// The brewery's `bank.csv` has a booked row of 100, an open one of 33 and a dismissed one of 44.
#[test]
fn converts_open_transfers_once_and_books_no_row_of_an_earlier_release_again() {
    for fixture in ["format-3", "format-4", "format-5-release"] {
        for backup in [None, Some("brewery.backup")] {
            let archive = extract_fixture(&format!("{fixture}.tar.gz"));
            let get_path = |name: &str| archive.path().join(name).to_str().unwrap().to_owned();
            let mut nodes = ["brewery", "inn"].map(|name| load_node(&archive, name));
            if let Some(backup) = backup {
                restore_fixture(&nodes[0], &get_path(backup));
            }
            nodes[0].start();
            let old_page: Value =
                serde_json::from_slice(&fs::read(get_path("brewery-transfers.json")).unwrap()).unwrap();
            for field in ["id", "amount", "reference", "message"] {
                assert_eq!(
                    list_field(&nodes[0], "/v1/transfers", field),
                    json!([old_page["items"][0][field]]),
                    "{fixture}"
                );
            }
            nodes[0].stop(Signal::KILL);
            start_nodes(&mut nodes);
            let [brewery, inn] = &mut nodes;
            brewery.run_json(&["clearing", "off"]);
            brewery.run_json(&["source", "bank", "--from", "2027-01-01"]);
            let statement = fs::read_to_string(get_path("bank.csv")).unwrap();
            fs::write(
                get_path("reworded.csv"),
                statement.replace("INV-2", "Invoice INV-2") + "2027-01-07,inn,7.00,EUR,new\n",
            )
            .unwrap();
            let options = ["--from", "2027-01-01", "--posted-through", "2027-01-07"];
            let states = import_statement(brewery, &[&[&*get_path("reworded.csv")], &options[..]].concat());
            assert_eq!(
                [&states[0], &states[1], &states[2]],
                ["already_saved", "unmatched", "already_saved"],
                "{fixture}"
            );
            // The new row is a question too, because a payment without a date was typed since its day.
            assert_eq!(list_field(brewery, "/v1/transfers", "amount"), json!(["7.00", "33.00"]), "{fixture}");
            (0..2).for_each(|_| drop(brewery.run_json(&["resolve-transfer", &find_transfer(brewery), "record"])));
            brewery.stop(Signal::KILL);
            brewery.start();
            let trustline = TrustlineId::from_keys(brewery.public_key, inn.public_key);
            wait_for_agreement(brewery, inn, trustline);
            assert_eq!(list_field(brewery, "/v1/transfers", "id"), json!([]), "{fixture}");
            assert_eq!(brewery.get_trustline(trustline).unwrap().balance.to_string(), "390.00", "{fixture}");
            assert!(brewery.data_directory.join("transfers.sqlite").exists());
        }
    }
}

#[test]
fn queued_credit_that_is_refused_becomes_a_question() {
    let firms = &mut Firms::launch();
    let Firms { mill, bakery, .. } = firms;
    stop_peer(mill, bakery);
    mill.run_json(&["confirm-payment", "Bakery", "T1", "--unannounced", "--amount", "100", "--invoice", "mistyped"]);
    mill.run_json(&["credit-note", "Bakery", "N1", "50", "--invoice", "mistyped"]);
    mill.run_json(&["posted-through", &format_day(0)]);
    bakery.start();
    wait_until("both are refused", || list_field(mill, "/v1/refusals", "number").as_array().unwrap().len() == 2);
    assert_eq!(firms.get_debt_and_hold()[0], "150.00");
    let Firms { mill, trustline, .. } = firms;
    assert_eq!(list_field(mill, "/v1/transfers", "number").as_array().unwrap().len(), 2);
    assert_eq!(mill.get_trustline(*trustline).unwrap().peer.clearable.to_string(), "0.00");
    mill.run_json(&["resolve-transfer", &find_transfer(mill), "record"]);
    assert_eq!(list_field(mill, "/v1/transfers", "number").as_array().unwrap().len(), 1);
}
