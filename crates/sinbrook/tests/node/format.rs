//! Files that earlier releases wrote, which every later release must open. Never regenerate one.
//!
//! `fixtures/write-directories` describes the content of the archives.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_protocol::storage::{Write, WriteBatch};
use sinbrook_protocol::{LinkId, Signer, Time, TrustlineId};
use sinbrook_store::config::load_identity;
use sinbrook_store::database::{Store, check_conversion};
use sinbrook_store::local_settings::LocalSettings;
use tempfile::TempDir;

use crate::books::get_stdout;
use crate::recovery::take_ledger;
use crate::support::{TestNode, build_command, get_error, wait_for_agreement, wait_until};

/// Stands for format 5 as release 0.4.0 itself has written it.
const RELEASED_FORMAT_5: u8 = u8::MAX;
const FORMAT_VERSIONS: [u8; 10] = [1, 2, 3, 4, 5, RELEASED_FORMAT_5, 6, 7, 8, 9];

fn get_fixture_path(file_name: &str) -> String {
    format!("{}/tests/fixtures/{file_name}", env!("CARGO_MANIFEST_DIR"))
}

pub fn extract_archive(format_version: u8) -> TempDir {
    match format_version {
        RELEASED_FORMAT_5 => extract_fixture("format-5-release.tar.gz"),
        _ => extract_fixture(&format!("format-{format_version}.tar.gz")),
    }
}

pub fn extract_fixture(file_name: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let status = Command::new("tar").args(["-xzf", &get_fixture_path(file_name)]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    directory
}

/// Returns a stopped node with the archived directory of `name`, on free ports and with clearing off.
pub fn load_node(archive: &TempDir, name: &str) -> TestNode {
    let mut node = TestNode::create(name);
    fs::remove_dir_all(&node.data_directory).unwrap();
    fs::rename(archive.path().join(name), &node.data_directory).unwrap();
    (node.config.advertised_address, node.config.clearing) = (None, false);
    node.config.save(&node.data_directory).unwrap();
    node.public_key = load_identity(&node.data_directory).unwrap().get_public_key();
    if let Ok(phrase) = fs::read_to_string(archive.path().join(format!("{name}.phrase"))) {
        node.phrase = phrase;
    }
    node
}

/// Replaces the data directory of a stopped `node` by the backup at `path`, and keeps the test's addresses.
pub fn restore_fixture(node: &TestNode, path: &str) {
    fs::remove_dir_all(&node.data_directory).unwrap();
    node.run_json(&["restore", path]);
    node.config.save(&node.data_directory).unwrap();
}

/// Starts `nodes`, which dial only each other.
pub fn start_nodes(nodes: &mut [TestNode]) {
    for node in &*nodes {
        let mut store = Store::open(&node.data_directory).unwrap();
        let writes = (0..).zip(store.load_stored_state().unwrap().trustlines).map(|(link, mut record)| {
            let peer = nodes.iter().find(|peer| peer.public_key == record.peer_key);
            record.dial_address = peer.map(|peer| peer.config.listen_address.unwrap().to_string());
            Write::Trustline(LinkId(link), Box::new(record))
        });
        store.commit(WriteBatch { writes: writes.collect() }).unwrap();
    }
    nodes.iter_mut().for_each(TestNode::start);
}

/// Returns the named fields of every item of a list command.
fn list_fields(node: &TestNode, arguments: &[&str], fields: &[&str]) -> Value {
    select_fields(&node.run_json(arguments), fields)
}

fn select_fields(page: &Value, fields: &[&str]) -> Value {
    let select_item = |item: &Value| fields.iter().map(|field| item[field].clone()).collect::<Value>();
    page["items"].as_array().unwrap().iter().map(select_item).collect()
}

#[test]
fn restores_a_backup_of_format_1_whole() {
    let mut mill = TestNode::create("Mill");
    fs::remove_dir_all(&mill.data_directory).unwrap();
    mill.run_json(&["restore", &get_fixture_path("format-1.backup")]);
    assert!(!Store::open(&mill.data_directory).unwrap().load_stored_state().unwrap().lifts.is_empty());
    // The fixture's ports may be taken. Its peers have no address, so the node dials nobody.
    mill.save_config_and_start();

    let trustlines = list_fields(&mill, &["trustlines"], &["peer_name", "account_code", "open"]);
    assert_eq!(trustlines, json!([["Bakery", "C-1", true], ["Cafe", null, true], ["Kiosk", null, false]]));
    assert_eq!(list_fields(&mill, &["trustlines", "--search", "Kiosk"], &["balance"]), json!([["-42.00"]]));
    assert_eq!(list_fields(&mill, &["invitations"], &["state", "account_code"]), json!([["accepted", "C-1"]]));
    assert_eq!(list_fields(&mill, &["outbox"], &["number", "amount"]), json!([["queued", "7.00"]]));
    assert_eq!(list_fields(&mill, &["refusals"], &["number", "amount"]), json!([["refused", "2000000.00"]]));
    assert_eq!(list_fields(&mill, &["holds"], &["number", "amount"]), json!([["D2", "3.00"]]));
    assert_eq!(list_fields(&mill, &["splits"], &["net_change", "counterparty"]), json!([["-60.00", "Cafe"]]));
    let edge = &mill.run_json(&["splits"])["items"][0]["edges"][1];
    assert_eq!([&edge["entries"][0]["kind"], &edge["entries"][1]["kind"]], ["reserve", "settle"]);
    assert!(edge["peer_head"]["signature"].is_string());
    ["Bakery", "Cafe", "Kiosk"].into_iter().for_each(|peer| verify_log(&mill, peer));
}

/// Replays every entry of the trustline with `peer_name`, and checks the chain against the peer's signature.
fn verify_log(node: &TestNode, peer_name: &str) {
    let id = list_fields(node, &["trustlines", "--search", peer_name], &["id"])[0][0].take();
    let statement = node.run_json(&["statement", "counterparty", "--allow-stale", "--trustline", id.as_str().unwrap()]);
    let path = node.data_directory.join("statement.json");
    fs::write(&path, statement.to_string()).unwrap();
    verify_statement(&path);
}

fn verify_statement(path: &Path) {
    let output = build_command(&["verify", path.to_str().unwrap()]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn verifies_statements_of_earlier_formats() {
    FORMAT_VERSIONS.into_iter().for_each(check_statements);
}

fn check_statements(format_version: u8) {
    let archive = extract_archive(format_version);
    verify_statement(&archive.path().join("set-offs.json"));
    verify_statement(&archive.path().join("counterparty.json"));
}

#[test]
fn resolves_open_reservations_of_earlier_formats_with_their_stored_verdicts() {
    FORMAT_VERSIONS.into_iter().for_each(check_open_reservations);
}

fn check_open_reservations(format_version: u8) {
    let archive = extract_archive(format_version);
    // The first lift has no verdict and aborts. The second one has a commit.
    for (names, expected_balances) in [
        (["mill", "bakery", "farm"], ["40.00", "40.00", "40.00"]),
        (["cafe", "dairy", "smithy"], ["0.00", "10.00", "5.00"]),
    ] {
        let mut nodes = names.map(|name| load_node(&archive, name));
        start_nodes(&mut nodes);
        for (index, expected_balance) in expected_balances.into_iter().enumerate() {
            let (creditor, debtor) = (&nodes[index], &nodes[(index + 1) % 3]);
            let trustline = TrustlineId::from_keys(creditor.public_key, debtor.public_key);
            wait_until("the trustline is synced", || creditor.get_trustline(trustline).unwrap().synced);
            wait_until("the lift is settled", || creditor.get_status().reservation_count == 0);
            assert_eq!(
                list_fields(creditor, &["trustlines", "--search", &debtor.config.name], &["balance"]),
                json!([[expected_balance]])
            );
            verify_log(creditor, &debtor.config.name);
        }
    }
}

#[test]
fn keeps_invoices_holds_and_queued_documents_of_earlier_formats() {
    FORMAT_VERSIONS.into_iter().for_each(check_documents);
}

fn check_documents(format_version: u8) {
    for source in ["directory", "mill.backup", "new.backup"] {
        let archive = extract_archive(format_version);
        let mut nodes = ["mill", "kiosk"].map(|name| load_node(&archive, name));
        let get_path = |file_name| archive.path().join(file_name).to_str().unwrap().to_owned();
        nodes[0].run_json(&["backup", &get_path("new.backup")]);
        if source != "directory" {
            restore_fixture(&nodes[0], &get_path(source));
        }
        start_nodes(&mut nodes);
        let [mill, kiosk] = &nodes;
        mill.run_json(&["clearing", "off"]);
        wait_for_agreement(mill, kiosk, TrustlineId::from_keys(mill.public_key, kiosk.public_key));

        let fields = ["number", "peer_name", "amount", "remainder", "held_amount", "issue_date", "due_date"];
        let mut invoices = list_fields(mill, &["invoices"], &fields);
        // These were issued after the list and the backup were written.
        invoices.as_array_mut().unwrap().retain(|invoice| invoice[0] != "second");
        let newest_invoice = invoices.as_array_mut().unwrap().remove(0);
        assert_eq!(newest_invoice, json!(["queued", "kiosk", "7.00", "0.00", "0.00", null, null]), "{source}");
        let old_page = serde_json::from_slice(&fs::read(get_path("invoices.json")).unwrap()).unwrap();
        let mut expected_invoices = select_fields(&old_page, &fields);
        // The queued invoice is netted against the oldest payable.
        assert_eq!(std::mem::replace(&mut expected_invoices[3][3], json!("35.00")), "42.00");
        assert_eq!(invoices, expected_invoices, "{source}");
        assert_eq!(list_fields(mill, &["holds"], &["number", "amount"]), json!([["T2", "5.00"], ["D2", "3.00"]]));
        assert_eq!(list_fields(mill, &["refusals"], &["number"]), json!([["refused"]]));

        kiosk.run_json(&["confirm-payment", "mill", "T2"]);
        mill.run_json(&["release", "kiosk", "D2"]);
        mill.run_json(&["approve", "kiosk", "unapproved"]);
        assert_eq!(list_fields(mill, &["trustlines", "--search", "kiosk"], &["own"])[0][0]["held"], "0.00");
        verify_log(mill, "kiosk");
    }
}

#[test]
fn continues_the_change_feed_from_a_cursor_of_earlier_formats() {
    FORMAT_VERSIONS.into_iter().for_each(check_change_feed);
}

fn check_change_feed(format_version: u8) {
    let archive = extract_archive(format_version);
    // Format 3 recorded a peer's acknowledgement up to 1 s late, so its killed mill needs the peer for one invoice.
    let names = if format_version == 3 { &["mill", "kiosk", "bakery", "farm"][..] } else { &["mill", "kiosk"] };
    let mut nodes: Vec<_> = names.iter().map(|name| load_node(&archive, name)).collect();
    start_nodes(&mut nodes);
    // Two of the mill's holders do not run, so its queued invoice waits for this confirmation.
    nodes[0].run_json(&["clearing", "off"]);
    wait_for_agreement(&nodes[0], &nodes[1], TrustlineId::from_keys(nodes[0].public_key, nodes[1].public_key));
    for peer in &nodes[2..] {
        let trustline = TrustlineId::from_keys(nodes[0].public_key, peer.public_key);
        wait_until("the trustline is synced", || {
            let view = nodes[0].get_trustline(trustline).unwrap();
            view.synced && view.pending_count == 0
        });
    }
    let old_page: Value = serde_json::from_slice(&fs::read(archive.path().join("changes.json")).unwrap()).unwrap();
    let arguments = ["changes", "--cursor", old_page["next_cursor"].as_str().unwrap()];
    let entries = list_fields(&nodes[0], &arguments, &["entry"]);
    let mut numbers: Vec<_> =
        entries.as_array().unwrap().iter().filter_map(|item| item[0]["number"].as_str()).collect();
    numbers.sort();
    assert_eq!(numbers, ["queued", "second", "second"]);
}

#[test]
fn keeps_set_off_terms_own_holds_and_write_offs_from_format_2_on() {
    FORMAT_VERSIONS.into_iter().skip(1).for_each(check_set_off_terms);
}

fn check_set_off_terms(format_version: u8) {
    let archive = extract_archive(format_version);
    verify_statement(&archive.path().join("shop.json"));
    let mut nodes = ["shop", "press"].map(|name| load_node(&archive, name));
    start_nodes(&mut nodes);
    let [shop, press] = &nodes;
    wait_for_agreement(shop, press, TrustlineId::from_keys(shop.public_key, press.public_key));
    let invoices = list_fields(press, &["invoices"], &["number", "remainder", "held_amount"]);
    assert_eq!(invoices, json!([["not-due", "200.00", "200.00"], ["due", "260.00", "25.00"]]));
    assert_eq!(shop.run_json(&["set-off", "press"])["set_off"]["after_due_date"], true);
    assert_eq!(list_fields(shop, &["trustlines"], &["write_off"])[0][0]["note"], "insolvent");
    shop.run_json(&["confirm-payment", "press", "T1"]);
    assert_eq!(list_fields(press, &["trustlines"], &["balance"]), json!([["-260.00"]]));
    verify_log(shop, "press");
}

#[test]
fn keeps_import_holds_withdrawals_and_keys_from_format_3_on() {
    for (format_version, source) in
        FORMAT_VERSIONS.into_iter().skip(2).flat_map(|version| [(version, "directory"), (version, "brewery.backup")])
    {
        let archive = extract_archive(format_version);
        verify_statement(&archive.path().join("brewery.json"));
        let mut nodes = ["brewery", "inn"].map(|name| load_node(&archive, name));
        let get_path = |file_name: &str| archive.path().join(file_name).to_str().unwrap().to_owned();
        if source != "directory" {
            restore_fixture(&nodes[0], &get_path(source));
        }
        start_nodes(&mut nodes);
        let [brewery, inn] = &nodes;
        brewery.run_json(&["clearing", "off"]);
        wait_for_agreement(brewery, inn, TrustlineId::from_keys(brewery.public_key, inn.public_key));

        for (list, fields) in [
            ("invoices", &["number", "amount", "remainder", "held_amount"][..]),
            ("holds", &["number", "amount", "invoices"]),
        ] {
            let old_page = serde_json::from_slice(&fs::read(get_path(&format!("brewery-{list}.json"))).unwrap());
            assert_eq!(list_fields(brewery, &[list], fields), select_fields(&old_page.unwrap(), fields), "{source}");
        }
        assert_eq!(brewery.run_json(&["set-off", "thief"])["clearing"]["state"], "key_blocked", "{source}");
        assert_eq!(brewery.client.get::<Value>("/v1/imports/layouts", &[]).unwrap().as_object().unwrap().len(), 1);
        assert_eq!(list_fields(inn, &["trustlines"], &["balance"]), json!([["-430.00"]]), "{source}");
        verify_log(brewery, "inn");
    }
}

/// The holds and notes of earlier imports keep their effect.
#[test]
fn keeps_the_remainders_and_holds_that_earlier_imports_have_left() {
    let winery = ["winery", "bar", "470.00", "90.00"];
    let [orchard, nursery] = [["orchard", "grocer", "500.00", "0.00"], ["nursery", "florist", "600.00", "400.00"]];
    for (file_name, cases) in [
        ("format-4.tar.gz", &[winery][..]),
        ("format-5.tar.gz", &[winery, orchard]),
        ("format-5-late.tar.gz", &[nursery]),
        ("format-5-release.tar.gz", &[winery, orchard, nursery]),
    ] {
        let archive = extract_fixture(file_name);
        for &[creditor, debtor, remainder, held_amount] in cases {
            let mut nodes = [creditor, debtor].map(|name| load_node(&archive, name));
            start_nodes(&mut nodes);
            wait_until("the trustline is synced", || nodes[0].get_status().synced_count == 1);
            let invoices = list_fields(&nodes[0], &["invoices"], &["remainder", "held_amount"]);
            assert_eq!(invoices, json!([[remainder, held_amount]]), "{creditor} in {file_name}");
            verify_log(&nodes[0], debtor);
        }
        (cases[0] == winery).then(|| verify_statement(&archive.path().join("winery.json")));
    }
}

/// The fields of each list that do not change with the date.
const STORED_FIELDS: [(&str, &[&str]); 5] = [
    ("trustlines", &["id", "account_code", "balance", "set_off", "block", "write_off", "peer_signing_key"]),
    ("invoices", &["number", "amount", "remainder", "held_amount", "status", "issue_date", "due_date", "booked_at"]),
    ("holds", &["number", "amount", "invoices"]),
    ("transfers", &["id", "amount"]),
    ("exports", &["number", "to", "exported_at"]),
];

#[test]
fn keeps_each_source_from_format_6_on_in_a_directory_an_encrypted_backup_and_a_recovery_record() {
    for names in [["winery", "bar"], ["orchard", "grocer"], ["nursery", "florist"], ["brewery", "inn"]] {
        for origin in ["directory", "backup", "record"] {
            (6..=9).for_each(|format_version| drop(check_source(format_version, names, origin)));
        }
    }
}

/// Starts the first of `names` from `origin`, and compares its lists with those of the archive. The thief does not run,
/// so its log can only come from that origin.
fn check_source(format_version: u8, names @ [name, peer_name]: [&str; 2], origin: &str) -> (TempDir, [TestNode; 2]) {
    let archive = extract_archive(format_version);
    let get_path = |suffix: &str| archive.path().join(format!("{name}{suffix}"));
    let read_json = |list: &str| -> Value {
        serde_json::from_slice(&fs::read(get_path(&format!("-{list}.json"))).unwrap()).unwrap()
    };
    let mut nodes = names.map(|name| load_node(&archive, name));
    if origin != "directory" {
        start_nodes(&mut nodes[1..]);
        let [node, peer] = &mut nodes;
        fs::remove_dir_all(&node.data_directory).unwrap();
        let (backup_path, address) = (get_path(".backup"), peer.config.listen_address.unwrap().to_string());
        let arguments = match origin {
            "backup" => &["restore", backup_path.to_str().unwrap()][..],
            _ => &["recover", "--partner", &address],
        };
        get_stdout(node.build_command(arguments));
        node.config.save(&node.data_directory).unwrap();
        peer.stop(Signal::TERM);
    }
    start_nodes(&mut nodes);
    let [node, peer] = &nodes;
    wait_for_agreement(node, peer, TrustlineId::from_keys(node.public_key, peer.public_key));
    for (list, fields) in STORED_FIELDS {
        let expected = select_fields(&read_json(list), fields);
        assert_eq!(list_fields(node, &[list], fields), expected, "{list} of {name} from its {origin}");
    }
    let select_amounts = |page: Value| {
        let receivables = json!({"items": [page["items"][0]["receivables"]]});
        select_fields(
            &receivables,
            &["source", "posted_through", "creditor_statement", "debtor_statement", "pending_credit"],
        )
    };
    assert_eq!(
        select_amounts(node.run_json(&["trustlines"])),
        select_amounts(read_json("trustlines")),
        "{name} {origin}"
    );
    assert_eq!(node.run_json(&["source"])["from"], read_json("source")["from"], "{name} {origin}");
    if (name, origin) == ("nursery", "directory") {
        let expires_at = read_json("invitations")["items"][0]["expires_at"].as_str().unwrap().parse().unwrap();
        let invitations = list_fields(node, &["invitations"], &["account_code", "granted_limit"]);
        assert!(invitations == json!([["C-2", "500.00"]]) || jiff::Timestamp::now() > expires_at, "{invitations}");
        assert_eq!(node.run_json(&["default-set-off"])["default_set_off"]["delay_hours"], 48);
    }
    verify_statement(&get_path(".json"));
    verify_log(node, peer_name);
    (archive, nodes)
}

#[test]
fn keeps_the_provisional_amounts_from_format_6_on_until_they_are_final() {
    (6..=9).for_each(check_provisional_amounts);
}

fn check_provisional_amounts(format_version: u8) {
    let archive = extract_archive(format_version);
    let mut nodes = ["mill", "farm"].map(|name| load_node(&archive, name));
    let arguments = ["trustlines", "--search", "farm"];
    start_nodes(&mut nodes[..1]);
    assert_eq!(list_fields(&nodes[0], &arguments, &["balance", "provisional"]), json!([["-40.00", "-60.00"]]));
    nodes[0].stop(Signal::TERM);
    start_nodes(&mut nodes);
    let [mill, farm] = &nodes;
    mill.run_json(&["finalize", "farm"]);
    wait_for_agreement(mill, farm, TrustlineId::from_keys(mill.public_key, farm.public_key));
    let invoices =
        list_fields(mill, &["invoices", "--direction", "payable", "--search", "farm"], &["number", "remainder"]);
    assert_eq!(invoices, json!([["second", "35.00"], ["first", "5.00"]]));
}

#[test]
fn keeps_the_logins_authors_and_audit_records_from_format_7_on() {
    for (format_version, origin) in (7..=9).flat_map(|version| [(version, "directory"), (version, "backup")]) {
        let archive = extract_archive(format_version);
        let read_file = |file_name: &str| fs::read_to_string(archive.path().join(file_name)).unwrap();
        let mut nodes = ["press", "shop"].map(|name| load_node(&archive, name));
        if origin == "backup" {
            restore_fixture(&nodes[0], archive.path().join("press.backup").to_str().unwrap());
        }
        start_nodes(&mut nodes);
        let press = &nodes[0];
        for (arguments, file_name) in
            [(&["audit"][..], "press-audit.json"), (&["audit", "shop", "Re 8"], "press-authors.json")]
        {
            let expected: Value = serde_json::from_str(&read_file(file_name)).unwrap();
            assert_eq!(press.run_json(arguments), expected, "{origin}");
        }
        if origin == "directory" {
            let connect_client = |token: &str| Client::new(&press.config.get_api_url(), token.trim());
            let get_access = |file_name| connect_client(&read_file(file_name)).get::<Value>("/v1/access", &[]);
            assert_eq!(get_access("erp.token").unwrap()["role"], "clerk");
            assert_eq!(get_error(get_access("former.token")).0, 401);
            let credentials = json!({"name": "Anna", "password": "flour and water"});
            connect_client("").post::<Value>("/v1/session", &credentials).unwrap();
        }
    }
}

#[test]
fn keeps_the_entry_blocks_bank_details_payment_runs_and_connector_from_format_8_on() {
    let origins = ["directory", "backup", "record"];
    for (format_version, origin) in (8..=9).flat_map(|version| origins.map(|origin| (version, origin))) {
        let (archive, nodes) = check_source(format_version, ["weaver", "dyer"], origin);
        let read_file = |file_name: &str| fs::read_to_string(archive.path().join(file_name)).unwrap();
        let read_json = |list: &str| serde_json::from_str::<Value>(&read_file(&format!("weaver-{list}.json"))).unwrap();
        let weaver = &nodes[0];
        for list in ["payment-runs", "supplier-accounts"] {
            let expected = read_json(list);
            let fields: Vec<_> = expected["items"][0].as_object().unwrap().keys().map(String::as_str).collect();
            assert_eq!(list_fields(weaver, &[list], &fields), select_fields(&expected, &fields), "{origin}");
        }
        assert_eq!(weaver.run_json(&["bank-details"]), read_json("bank-details"), "{origin}");
        let (runs, path) = (read_json("payment-runs"), archive.path().join("again.xml"));
        weaver.run_json(&[
            "payment-file",
            runs["items"][1]["id"].as_str().unwrap(),
            "--output",
            path.to_str().unwrap(),
        ]);
        assert_eq!(read_file("again.xml"), read_file("weaver-run.xml"), "{origin}");
        if origin == "directory" {
            assert_eq!(weaver.run_json(&["connector"])["program"], read_json("connector")["program"]);
        }
    }
}

#[test]
fn backup_of_a_directory_of_format_6_is_encrypted_before_its_conversion() {
    let archive = extract_archive(6);
    let path = archive.path().join("new.backup");
    load_node(&archive, "mill").run_json(&["backup", path.to_str().unwrap()]);
    assert!(fs::read(path).unwrap().starts_with(b"age-"));
}

#[test]
fn side_files_of_format_6_outlast_the_loss_of_its_ledger() {
    let archive = extract_archive(6);
    let mut brewery = load_node(&archive, "brewery");
    take_ledger(&brewery);
    let reader = Store::open(&brewery.data_directory).unwrap().open_reader().unwrap();
    assert_eq!(reader.read_settings("ended_documents").unwrap().len(), 1);
    let peer_keys = LocalSettings::read(&reader).unwrap().peer_keys;
    assert!(peer_keys.values().any(|keys| keys.block.is_some()) && peer_keys.len() == 2);
    brewery.start();
    wait_until("the node has its holders", || brewery.run_json(&["recovery"])["holders"][0].is_object());
}

#[test]
fn refuses_to_convert_format_1_while_its_loop_can_still_decide_an_open_lift() {
    let archive = extract_archive(1);
    let stopped_at = fs::metadata(archive.path().join("cafe/ledger.sqlite-log")).unwrap().modified().unwrap();
    let stopped_at = Time(0) + stopped_at.duration_since(UNIX_EPOCH).unwrap();
    for (name, minutes, is_refused) in [("mill", 3, true), ("cafe", 3, true), ("cafe", 10, false), ("kiosk", 0, false)]
    {
        let result = check_conversion(&archive.path().join(name), stopped_at + Duration::from_mins(minutes));
        let has_remedy = result.err().map(|error| error.to_string().contains("Start the previous release"));
        assert_eq!(has_remedy, is_refused.then_some(true), "{name}");
    }
}
