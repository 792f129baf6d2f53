//! `sinbrook import`, `sinbrook source`, `sinbrook exclude` and `sinbrook accounts`.

use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_formats::import::{ImportState, MAX_FILE_BYTES};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::SetOffTerms;
use sinbrook_reconciliation::import::ImportReport;
use sinbrook_reports::entries::EntryContent;
use sinbrook_store::local_settings::Invitation;

use crate::support::{TestNode, build_command, format_day, get_error, open_trustline, wait_for_agreement};

/// Returns whether the command succeeded, and the error code or else the state of each item.
pub fn run_import(mut command: Command, text: &str) -> (bool, Vec<String>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let output = command.arg(file.path()).arg("--json").output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let get_result = |item: &Value| {
        item["error"]["code"].as_str().or(item["state"].as_str()).or(item["result"].as_str()).unwrap().to_owned()
    };
    (output.status.success(), report["items"].as_array().unwrap().iter().map(get_result).collect())
}

#[test]
fn reads_a_file_without_a_node() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "counterparty,number,amount,currency,due_date\nMill,7,-12.5,EUR,01/02/2027\n").unwrap();
    let mut command = build_command(&["import", "--dry-run", "--json", "--date-order", "day-first"]);
    let report: Value = serde_json::from_slice(&command.arg(file.path()).output().unwrap().stdout).unwrap();
    let fields = ["kind", "number", "amount", "currency", "due_date"].map(|name| report["items"][0][name].clone());
    assert_eq!(fields, ["credit_note", "7", "12.50", "EUR", "2027-02-01"]);
}

#[test]
fn prints_a_very_long_cell_without_widening_the_other_rows() {
    let (file, name) = (tempfile::NamedTempFile::new().unwrap(), "x".repeat(70_000));
    std::fs::write(&file, format!("counterparty,number,amount\n{name},1,5\nMill,2,5\n")).unwrap();
    let output = build_command(&["import", "--dry-run"]).arg(file.path()).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success() && text.contains(&name) && text.len() < 71_000);
}

#[test]
fn closed_pipe_changes_no_exit_status() {
    let directory = tempfile::tempdir().unwrap();
    let init = ["init", "--name", "Mill", "--currency", "EUR", "--no-listen", "--data-directory", "mill"];
    for (arguments, expected_code) in [(&init[..], 0), (&["openapi"], 0), (&["import", "--dry-run", "missing.csv"], 1)]
    {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = build_command(arguments);
        command.current_dir(&directory).stdout(writer.try_clone().unwrap()).stderr(writer);
        assert_eq!(command.status().unwrap().code(), Some(expected_code), "{arguments:?}");
    }
}

#[test]
fn preview_names_its_error_column_and_no_list_of_transfers() {
    let [bakery, mill] = ["Bakery", "Mill"].map(TestNode::launch);
    let (_, file) = (open_trustline(&bakery, &mill), tempfile::NamedTempFile::new().unwrap());
    let run_preview = |command: &str, text: &str| {
        std::fs::write(&file, text).unwrap();
        let output = bakery.build_command(&[command, "--dry-run"]).arg(file.path()).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let text = run_preview("import", "counterparty,number,amount\nFarm,1,5");
    assert!(text.lines().next().unwrap().ends_with("ERROR"), "{text}");
    let text = run_preview("bank-statement", &format!("date,payer,amount,reference\n{},Mill,5,rent", format_day(0)));
    assert!(text.contains("1 unmatched; nothing was posted") && !text.contains("`sinbrook transfers` lists"), "{text}");
}

#[test]
fn previews_posts_and_repeats_a_file() {
    let [bakery, mill] = ["Bakery", "Mill"].map(TestNode::launch);
    let trustline = open_trustline(&bakery, &mill);
    let text =
        "counterparty,number,amount,currency\nMILL,1,600000,\nMill,2,600000,\nMill,3,-100,EUR\nMill,4,5,SEK\nFarm,5,5,";
    let expect = |state: &str| {
        (false, [state, "over_limit", state, "wrong_currency", "unknown_counterparty"].map(String::from).to_vec())
    };

    assert_eq!(run_import(bakery.build_command(&["import", "--dry-run"]), text), expect("new"));
    assert_eq!(bakery.get_trustline(trustline).unwrap().balance, Amount::ZERO);
    assert_eq!(run_import(bakery.build_command(&["import"]), text), expect("saved"));
    assert_eq!(run_import(bakery.build_command(&["import"]), text), expect("already_saved"));
    let changed_text = "counterparty,number,amount\nMill,1,700000";
    assert_eq!(run_import(bakery.build_command(&["import"]), changed_text), (false, vec!["conflict".into()]));
    assert_eq!(mill.get_trustline(trustline).unwrap().balance.to_string(), "-599900.00");
}

#[test]
fn keeps_the_order_of_a_long_file_and_queues_for_a_stopped_peer() {
    let [bakery, mill, mut farm] = ["Bakery", "Mill", "Farm"].map(TestNode::launch);
    let [mill_trustline, farm_trustline] = [&mill, &farm].map(|peer| open_trustline(&bakery, peer));
    farm.stop(Signal::TERM);
    let numbers: Vec<String> = (0..600).map(|number| number.to_string()).collect();
    let rows: String = numbers.iter().map(|number| format!("Farm,{number},1\nMill,{number},1\n")).collect();
    let text = format!("counterparty,number,amount\n{rows}");

    for dry_run in ["false", "true", "false"] {
        let report: ImportReport =
            bakery.client.post_bytes("/v1/imports", &[("dry_run", dry_run)], text.as_bytes()).unwrap();
        assert!(report.items.iter().step_by(2).all(|item| item.outcome.state == ImportState::Queued));
        assert!(report.items.iter().all(|item| item.outcome.error.is_none()));
    }
    farm.start();
    for (peer, trustline) in [(&mill, mill_trustline), (&farm, farm_trustline)] {
        let saved_numbers = wait_for_agreement(&bakery, peer, trustline).into_iter().filter_map(|entry| {
            if let EntryContent::Invoice { number, .. } = entry.content { Some(number) } else { None }
        });
        assert_eq!(saved_numbers.collect::<Vec<_>>(), numbers);
    }
}

#[test]
fn posts_nothing_of_a_malformed_or_oversized_file() {
    let [bakery, mill] = ["Bakery", "Mill"].map(TestNode::launch);
    let trustline = open_trustline(&bakery, &mill);
    let upload = |bytes: &[u8]| get_error(bakery.client.post_bytes::<Value>("/v1/imports", &[], bytes));
    assert_eq!(upload(b"counterparty,number,amount\nMill,1,5\nMill,2,five"), (422, "invalid".into()));
    assert_eq!(upload(&vec![b' '; MAX_FILE_BYTES + 1]), (413, "too_large".into()));
    assert_eq!(bakery.get_trustline(trustline).unwrap().balance, Amount::ZERO);
}

#[test]
fn holds_a_paid_invoice_until_the_user_books_it() {
    let [bakery, mill] = ["Bakery", "Mill"].map(TestNode::launch);
    let trustline = open_trustline(&bakery, &mill);
    for (number, amount) in [("S-1", "500"), ("S-2", "70")] {
        mill.post_invoice(trustline, number, amount).unwrap();
    }
    let export = "Customer,Invoice,Total,Status\nBakery,S-1,500,Paid\nBakery,S-2,70,Void";
    assert_eq!(run_import(mill.build_command(&["import"]), export), (false, vec!["held".into(); 2]));
    // Without the caps this invoice would be set off against both.
    bakery.post_invoice(trustline, "R-1", "900").unwrap();
    let settlement = mill.client.post_bytes::<Value>("/v1/imports", &[("release", "true")], export.as_bytes());
    assert_eq!(get_error(settlement), (400, "bad_request".into()));
    mill.run_json(&["confirm-payment", "Bakery", "T-1", "--unannounced", "--amount", "500", "--invoice=S-1"]);
    mill.run_json(&["credit-note", "Bakery", "C-1", "70", "--invoice=S-2"]);
    assert_eq!(run_import(mill.build_command(&["import"]), export), (true, Vec::new()));
    assert_eq!(mill.run_json(&["notices"])["items"], json!([]));
    assert_eq!(mill.get_trustline(trustline).unwrap().balance.to_string(), "-900.00");
}

#[test]
fn posts_what_the_preview_showed_while_the_peer_is_stopped() {
    let [mut bakery, mill] = ["Bakery", "Mill"].map(TestNode::launch);
    let trustline = open_trustline(&bakery, &mill);
    bakery.stop(Signal::TERM);
    let files = [1, 2].map(|number| format!("counterparty,number,amount\nBakery,{number},600000"));
    let file_sizes = format!("{0},{0}", files[0].len());
    for (dry_run, first_state) in [("true", "new"), ("false", "queued"), ("true", "queued")] {
        let query = [("dry_run", dry_run), ("file_sizes", &file_sizes)];
        let reports: Value = mill.client.post_bytes("/v1/imports/batch", &query, files.concat().as_bytes()).unwrap();
        assert_eq!([0, 1].map(|index| reports["items"][index]["items"][0]["state"].clone()), [first_state, "refused"]);
    }
    let export = "counterparty,number,total,balance\nBakery,1,600000,100";
    for _ in 0..2 {
        assert_eq!(run_import(mill.build_command(&["import"]), export), (false, vec!["held".into()]));
    }
    // The opening note, the invoice and one cap.
    assert_eq!(mill.get_trustline(trustline).unwrap().pending_count, 3);
    bakery.start();
    wait_for_agreement(&bakery, &mill, trustline);
    assert_eq!(mill.get_trustline(trustline).unwrap().balance.to_string(), "600000.00");
}

#[test]
fn previews_accounts_and_keeps_an_open_invitation_for_an_empty_cell() {
    let mill = TestNode::launch("Mill");
    let run_command = |arguments: &[&str], row: &str| {
        run_import(mill.build_command(arguments), &format!("account_code,granted_limit\n{row}\nTotal,800")).1
    };
    assert_eq!(run_command(&["accounts", "--dry-run"], "MÜLLER,800"), ["would_invite"]);
    assert_eq!(mill.run_json(&["invitations"])["items"], Value::Array(Vec::new()));
    assert_eq!(run_command(&["accounts"], "MÜLLER,800"), ["invited"]);
    let invitations = mill.run_json(&["invitations"]);
    assert_eq!(run_command(&["accounts", "--dry-run"], "müller,"), ["unchanged"]);
    assert_eq!(run_command(&["accounts"], "müller,"), ["invited"]);
    assert_eq!(mill.run_json(&["invitations"]), invitations);
}

#[test]
fn posts_an_unknown_column_only_once_confirmed_and_keeps_that_in_a_backup() {
    let [bakery, mut mill] = ["Bakery", "Mill"].map(TestNode::launch);
    let trustline = open_trustline(&bakery, &mill);
    let build_file = |number| format!("counterparty,number,amount,Van\nBakery,{number},5,North");
    assert_eq!(run_import(mill.build_command(&["import", "--dry-run"]), &build_file(1)), (false, vec!["new".into()]));
    assert!(run_import(mill.build_command(&["import", "--dry-run", "--confirm-layout"]), &build_file(1)).0);
    let result = mill.client.post_bytes::<Value>("/v1/imports", &[], build_file(1).as_bytes());
    assert_eq!(get_error(result), (422, "unconfirmed_layout".into()));
    assert_eq!(mill.get_trustline(trustline).unwrap().balance, Amount::ZERO);
    assert!(run_import(mill.build_command(&["import", "--confirm-layout"]), &build_file(1)).0);

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backup").display().to_string();
    mill.run_json(&["backup", &path]);
    mill.stop(Signal::KILL);
    std::fs::remove_dir_all(&mill.data_directory).unwrap();
    mill.run_json(&["restore", &path]);
    mill.reload_files();
    mill.start();
    assert!(run_import(mill.build_command(&["import"]), &build_file(2)).0);
    wait_for_agreement(&bakery, &mill, trustline);
    assert_eq!(mill.get_trustline(trustline).unwrap().balance.to_string(), "10.00");
}

#[test]
fn takes_a_typed_look_alike_of_an_imported_number_for_a_repeat_or_a_conflict() {
    let [bakery, mill] = ["Bakery", "Mill"].map(TestNode::launch);
    let trustline = open_trustline(&bakery, &mill);
    assert!(
        run_import(
            mill.build_command(&["import"]),
            "counterparty,number,amount\nBakery,INV-0417,50\nBakery,C-1,-5\nBakery,Re-9,50"
        )
        .0
    );
    for number in ["inv-0417", "INV-0417 ", "RE-9"] {
        assert_eq!(mill.post_invoice(trustline, number, "50").unwrap(), "saved");
        assert_eq!(get_error(mill.post_invoice(trustline, number, "60")), (409, "conflict".into()));
    }
    let items = ["rE-9", "Inv-0417", "Ab-1", "aB-1"]
        .map(|number| json!({"trustline_id": trustline, "number": number, "amount": "50"}));
    mill.client.post::<Value>("/v1/invoices/batch", &json!({"items": items})).unwrap();
    assert_eq!(mill.run_json(&["invoice", "Bakery", "Inv 417", "50"])["effect"], "repeat");
    assert_eq!(mill.run_json(&["credit-note", "Bakery", "c1", "5"])["effect"], "repeat");
    assert_eq!(mill.run_json(&["invoice", "Bakery", "INV-0417 (2028)", "7"])["effect"], "new");
    assert_eq!(mill.get_trustline(trustline).unwrap().balance.to_string(), "152.00");
}

#[test]
fn applies_the_terms_of_an_accounts_file_and_queues_nothing_for_its_repeat() {
    let [mut bakery, mut mill] = ["Bakery", "Mill"].map(TestNode::launch);
    let trustline = open_trustline(&bakery, &mill);
    mill.run_json(&["account", "Bakery", "B-1"]);
    let text = "account_code,granted_limit,delay_hours,set_off,after_due_date\nB-1,800,48,on,yes\nN-1,90,24,off,";
    let report: Value = mill.client.post_bytes("/v1/accounts/import", &[], text.as_bytes()).unwrap();
    let invitation: Invitation = report["items"][1]["invitation"].as_str().unwrap().parse().unwrap();
    assert_eq!(
        invitation.extension.unwrap().set_off,
        SetOffTerms { is_enabled: false, after_due_date: false, delay_hours: 24 }
    );
    let entry = serde_json::to_value(wait_for_agreement(&bakery, &mill, trustline).pop()).unwrap();
    assert_eq!((entry["delay_hours"].as_u64(), entry["after_due_date"].as_bool()), (Some(48), Some(true)));

    bakery.stop(Signal::TERM);
    assert_eq!(run_import(mill.build_command(&["accounts", "--dry-run"]), text).1, ["unchanged"; 2]);
    assert_eq!(run_import(mill.build_command(&["accounts"]), text).1, ["saved", "invited"]);
    assert_eq!(mill.get_trustline(trustline).unwrap().pending_count, 0);

    // After a kill, the absent peer may have a change that this node has no record of.
    mill.stop(Signal::KILL);
    mill.start();
    for _ in 0..2 {
        assert_eq!(run_import(mill.build_command(&["accounts"]), text).1, ["queued", "invited"]);
        assert_eq!(mill.get_trustline(trustline).unwrap().pending_count, 1);
    }
}

#[test]
fn creates_no_node_in_a_currency_with_three_decimals() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(&["init", "--name", "Mill", "--currency", "kwd", "--data-directory"]);
    let output = command.arg(directory.path()).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("3 decimal places"));
}
