//! A stolen or lost key: its block, its replacement, and the approval of the new one.

use std::fs;
use std::io::Cursor;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_engine::transport::DisconnectionCause;
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_reports::statement::verify_statement;
use sinbrook_service::signed_total::TotalSum;
use sinbrook_store::config::IDENTITY_FILE_NAME;
use sinbrook_store::phrase::RecoveryPhrase;

use crate::invitations::{check_trustline, create_invitation, launch_without_listener};
use crate::relays::{join_relay, launch_relay, wait_for_cause};
use crate::support::{TestNode, get_error, launch_pair, wait_for_agreement, wait_until};

/// Returns a stopped node on other addresses that is restored from a backup of `node`.
pub fn copy_node(node: &TestNode, name: &str) -> TestNode {
    let mut copy = TestNode::create(name);
    let path = copy.data_directory.with_file_name("backup");
    node.run_json(&["backup", path.to_str().unwrap()]);
    fs::remove_file(copy.data_directory.join(IDENTITY_FILE_NAME)).unwrap();
    copy.phrase = RecoveryPhrase::load(&node.data_directory).unwrap().to_string();
    copy.run_json(&["restore", path.to_str().unwrap()]);
    copy.reload_files();
    copy
}

/// Returns the new key.
pub fn replace_key(node: &mut TestNode, options: &[&str]) -> String {
    let response = node.run_json(&[&["replace-key", "--yes"], options].concat());
    node.reload_files();
    response["signing_key"].as_str().unwrap().into()
}

/// Replaces the key of a running node, and waits for its restart.
pub fn replace_running_key(node: &mut TestNode) -> String {
    let key = replace_key(node, &[]);
    wait_until("the node has restarted", || node.client.get::<Value>("/v1/key", &[]).is_ok());
    key
}

fn get_statement(node: &TestNode, trustline: TrustlineId) -> Value {
    node.run_json(&["statement", "counterparty", "--trustline", &trustline.to_string(), "--allow-stale"])
}

/// Returns the sentence that names the signers of a statement that must verify.
fn verify_agreement(statement: &Value) -> String {
    verify_statement(Cursor::new(statement.to_string())).unwrap().agreements.concat()
}

/// Saves an invoice of 1.00 from each end.
fn exchange_invoices(nodes: [&TestNode; 2], trustline: TrustlineId, number: &str) {
    wait_for_agreement(nodes[0], nodes[1], trustline);
    nodes.iter().for_each(|node| drop(node.post_invoice(trustline, number, "1.00").unwrap()));
    let entries = json!(wait_for_agreement(nodes[0], nodes[1], trustline));
    assert_eq!(entries.as_array().unwrap().iter().filter(|entry| entry["number"] == number).count(), 2);
}

pub fn restart_without_ledger(node: &mut TestNode) {
    if node.get_status().synced_count > 0 {
        crate::recovery::store_record(node);
    }
    node.stop(Signal::KILL);
    crate::recovery::take_ledger(node);
    node.start();
}

/// Runs `test` with an owner and its partner, once with the owner on each side of their trustline.
fn run_on_both_sides(test: impl Fn(TestNode, TestNode, TrustlineId)) {
    for index in 0..2 {
        let (mut nodes, trustline) = launch_pair();
        nodes.rotate_left(index);
        let [owner, partner] = nodes;
        exchange_invoices([&owner, &partner], trustline, "first");
        test(owner, partner, trustline);
    }
}

#[test]
fn block_stops_a_thief_and_the_log_continues_from_an_old_backup() {
    run_on_both_sides(|original, partner, trustline| {
        let (id, name) = (trustline.to_string(), original.config.name.clone());
        let [mut thief, mut owner] = ["Thief", &name].map(|name| copy_node(&original, name));
        original.post_invoice(trustline, "2", "980.00").unwrap();
        wait_for_agreement(&original, &partner, trustline);
        let old_statement = get_statement(&partner, trustline);
        drop(original);
        thief.start();
        wait_until("the thief has connected", || partner.get_trustline(trustline).unwrap().peer_name == "Thief");
        thief.run_json(&["credit-note", &id, "before", "80"]);
        let entries = wait_for_agreement(&thief, &partner, trustline);

        partner.run_json(&["block", &id, "--note", "stolen laptop"]);
        assert_eq!(thief.run_json(&["credit-note", &id, "after", "900"])["state"], "queued");
        wait_for_cause(&thief, trustline, DisconnectionCause::KeyRefused);
        let mut restored = copy_node(&partner, &partner.config.name);
        partner.config.save(&restored.data_directory).unwrap();
        drop(partner);
        restored.reload_files();
        restored.start();
        wait_until("the restored partner refuses the thief", || restored.read_log().contains("has blocked the key"));
        assert!(restored.run_json(&["attention"]).to_string().contains("blocked (stolen laptop)"));

        let key = replace_key(&mut owner, &[]);
        owner.start();
        wait_for_cause(&owner, trustline, DisconnectionCause::KeyRefused);
        assert!(!verify_agreement(&get_statement(&owner, trustline)).contains(&key));
        restored.run_json(&["approve-key", &id, &key]);
        wait_until("the name is restored", || restored.get_trustline(trustline).unwrap().peer_name == name);
        exchange_invoices([&owner, &restored], trustline, "3");
        assert!(owner.list_entries(trustline).unwrap().starts_with(&entries));
        assert_eq!(owner.get_trustline(trustline).unwrap().balance, Amount(90_000));
        assert_eq!((thief.get_status().connected_count, thief.get_status().pending_count), (0, 1));

        assert!(verify_agreement(&old_statement).contains(&owner.public_key.to_string()));
        for agreement in [&owner, &restored].map(|node| verify_agreement(&get_statement(node, trustline))) {
            assert!(agreement.contains(&key) && !agreement.contains(&owner.public_key.to_string()), "{agreement}");
        }
        assert!(restored.run_failing(&["approve-key", &id, &owner.public_key.to_string()]).contains("been replaced"));
    });
}

#[test]
fn replaced_key_blocks_itself_and_either_end_can_lose_its_ledger() {
    run_on_both_sides(|mut owner, mut partner, trustline| {
        let mut restored = copy_node(&owner, &owner.config.name);
        for round in ["2", "3"] {
            let (old_client, invitation) = (owner.client.clone(), create_invitation(&owner, &[]));
            let key = replace_running_key(&mut owner);
            assert_eq!(get_error(old_client.get::<Value>("/v1/key", &[])).0, 401);
            wait_until("the old key is blocked", || partner.get_trustline(trustline).unwrap().block.is_some());
            assert!(!partner.get_trustline(trustline).unwrap().connected);
            partner.run_json(&["approve-key", &trustline.to_string(), &key]);
            exchange_invoices([&owner, &partner], trustline, round);
            assert!(partner.run_failing(&["accept", &invitation, "--yes"]).contains("revoked"));

            let entries = owner.list_entries(trustline).unwrap();
            restart_without_ledger(&mut owner);
            assert_eq!(wait_for_agreement(&owner, &partner, trustline), entries);
            restart_without_ledger(&mut partner);
            assert_eq!(wait_for_agreement(&owner, &partner, trustline), entries);
        }

        // This backup has neither of the two later keys.
        drop(owner);
        partner.run_json(&["approve-key", &trustline.to_string(), &replace_key(&mut restored, &[])]);
        restored.start();
        exchange_invoices([&restored, &partner], trustline, "4");
    });
}

#[test]
fn firm_without_any_file_continues_once_its_partner_approves() {
    run_on_both_sides(|original, partner, trustline| {
        let (first_key, mut owner) = (original.public_key.to_string(), TestNode::create(&original.config.name));
        assert!(partner.run_failing(&["replace-key", "--yes", "--lost-key", &first_key]).contains("no node has run"));
        let key = replace_key(&mut owner, &["--lost-key", &first_key]);
        owner.start();

        // Anyone can make this claim, so it has no effect by itself.
        let new_partner = TestNode::launch("Cafe");
        let invitations = [&partner, &new_partner].map(|node| create_invitation(node, &["--accepted-limit", "500"]));
        for invitation in &invitations {
            assert!(owner.run_failing(&["accept", invitation, "--yes"]).contains("approve-key"));
        }
        exchange_invoices([&original, &partner], trustline, "2");

        for (node, invitation) in [&partner, &new_partner].into_iter().zip(&invitations) {
            node.run_json(&["approve-key", &first_key, &key]);
            owner.run_json(&["accept", invitation, "--yes"]);
        }
        exchange_invoices([&owner, &partner], trustline, "3");
        check_trustline(&new_partner, &owner);
        wait_for_cause(&original, trustline, DisconnectionCause::KeyRefused);
        assert!(verify_agreement(&get_statement(&owner, trustline)).contains(&key));
    });
}

#[test]
fn unblock_saves_the_documents_that_both_ends_have_queued() {
    run_on_both_sides(|owner, partner, trustline| {
        let invitations = [&owner, &partner].map(|node| create_invitation(node, &[]));
        partner.run_json(&["block", &owner.config.name]);
        for (node, invitation) in [&partner, &owner].into_iter().zip(&invitations) {
            assert_eq!(node.post_invoice(trustline, "2", "5.00").unwrap(), "queued");
            assert!(node.run_failing(&["accept", invitation, "--yes"]).contains("has blocked"));
        }
        partner.run_json(&["unblock", &owner.config.name]);
        assert_eq!(crate::recovery::list_invoice_numbers(&wait_for_agreement(&owner, &partner, trustline)).len(), 4);
        assert!(partner.run_failing(&["unblock", &owner.config.name]).contains("not blocked"));
    });
}

#[test]
fn replaced_keys_work_through_relays_and_in_new_invitations_and_signed_totals() {
    let (mut relay, [mut mill, mut bakery]) =
        (launch_relay("Carrier"), ["Mill", "Bakery"].map(launch_without_listener));
    join_relay(&mill, &relay);
    let [relay_key, mill_key, _] = [&mut relay, &mut mill, &mut bakery].map(replace_running_key);
    let trustline = TrustlineId::from_keys(relay.public_key, mill.public_key);
    relay.run_json(&["approve-key", "Mill", &mill_key]);
    mill.run_json(&["approve-key", "Carrier", &relay_key]);
    exchange_invoices([&relay, &mill], trustline, "1");

    assert_eq!(bakery.run_json(&["accept", &create_invitation(&mill, &[]), "--yes"])["state"], "accepted");
    let trustline = check_trustline(&mill, &bakery);
    assert!(verify_agreement(&get_statement(&bakery, trustline)).contains(&mill_key));
    TotalSum::default().add_total(mill.client.get("/v1/cleared/signed-total", &[]).unwrap()).unwrap();
}

#[test]
fn restored_node_refuses_a_key_that_was_blocked_after_its_backup() {
    for ([original, thief, _holder], trustline) in crate::rollbacks::launch_both_sides() {
        let mut restored = copy_node(&original, &original.config.name);
        original.run_json(&["block", &trustline.to_string()]);
        original.config.save(&restored.data_directory).unwrap();
        drop(original);
        thief.post_invoice(trustline, "false", "900.00").unwrap();
        restored.reload_files();
        restored.start();
        crate::rollbacks::wait_until_recovered(&restored);
        wait_for_cause(&thief, trustline, DisconnectionCause::KeyRefused);
        assert_eq!(restored.get_trustline(trustline).unwrap().balance, Amount::ZERO);
    }
}

/// With its phrase, a firm has its keys. Without, nothing tells it from a node that its partner runs.
#[test]
fn firm_with_a_lost_key_takes_the_log_of_its_partner_and_sets_nothing_off_before_its_owner_confirms() {
    let ([original, partner], trustline) = launch_pair();
    original.post_invoice(trustline, "1", "900.00").unwrap();
    wait_for_agreement(&original, &partner, trustline);
    let first_key = original.public_key.to_string();
    drop(original);
    let recover_firm = || {
        let mut node = TestNode::create("Mill");
        partner.run_json(&["approve-key", &first_key, &replace_key(&mut node, &["--lost-key", &first_key])]);
        node.start();
        node.run_json(&["accept", &create_invitation(&partner, &["--accepted-limit", "1000"]), "--yes"]);
        wait_for_agreement(&node, &partner, trustline);
        node
    };
    // The partner runs the first of these nodes itself.
    let forger = recover_firm();
    forger.run_json(&["credit-note", &trustline.to_string(), "forged", "900"]);
    wait_for_agreement(&forger, &partner, trustline);
    drop(forger);
    let node = recover_firm();
    assert_eq!(node.get_trustline(trustline).unwrap().balance, Amount::ZERO);
    assert!(!node.get_status().clearing);
}

#[test]
fn backup_from_before_a_replacement_continues_a_log_that_was_fetched_again() {
    let ([mut sequencer, mut follower], trustline) = launch_pair();
    let (id, mut restored) = (trustline.to_string(), copy_node(&sequencer, &sequencer.config.name));
    let build_invoice = |index: u32| json!({"trustline_id": trustline, "number": index.to_string(), "amount": "1"});
    let items = Vec::from_iter((0..600).map(build_invoice));
    sequencer.client.post::<Value>("/v1/invoices/batch", &json!({"items": items})).unwrap();
    follower.run_json(&["approve-key", &id, &replace_running_key(&mut sequencer)]);
    exchange_invoices([&sequencer, &follower], trustline, "a");
    restart_without_ledger(&mut follower);
    let entries = wait_for_agreement(&sequencer, &follower, trustline);

    drop(sequencer);
    follower.run_json(&["approve-key", &id, &replace_key(&mut restored, &[])]);
    restored.start();
    assert!(wait_for_agreement(&restored, &follower, trustline).starts_with(&entries));
}

#[test]
fn record_outlasts_a_key_replacement_before_the_first_run() {
    run_on_both_sides(|mut node, mut peer, trustline| {
        exchange_invoices([&node, &peer], trustline, "saved");
        let path = format!("/v1/trustlines/{trustline}/account-code");
        node.client.put::<Value>(&path, &json!({"account_code": "C-4"})).unwrap();
        crate::recovery::store_record(&node);
        node.stop(Signal::KILL);
        crate::recovery::take_ledger(&node);
        let new_key = replace_key(&mut node, &[]);
        node.start();
        peer.run_json(&["approve-key", &trustline.to_string(), &new_key]);
        wait_for_agreement(&node, &peer, trustline);
        assert_eq!(node.run_json(&["trustlines"])["items"][0]["account_code"], "C-4");
        // A thief may have written that record.
        for _ in 0..2 {
            assert_eq!(node.run_json(&["recovery"])["state"], "waiting_for_owner");
            peer.stop(Signal::TERM);
            peer.start();
            wait_for_agreement(&node, &peer, trustline);
        }
    });
}

#[test]
fn record_under_a_replaced_key_returns_no_bank_account_and_no_login() {
    run_on_both_sides(|mut node, mut peer, trustline| {
        let id = trustline.to_string();
        exchange_invoices([&node, &peer], trustline, "saved");
        node.run_json(&["bank-details", "--iban", "DE02100500000054540402"]);
        node.run_json(&["approve-account", &id, "--iban", "DE02500105170137075030", "--yes"]);
        node.run_json(&["login", "add", "thief", "--role", "owner", "--token"]);
        node.client
            .put::<Value>(&format!("/v1/trustlines/{id}/account-code"), &json!({"account_code": "C-4"}))
            .unwrap();
        crate::recovery::store_record(&node);
        node.stop(Signal::KILL);
        crate::recovery::take_ledger(&node);
        // The local copy of the decisions has the login too.
        fs::remove_file(node.data_directory.join("decisions.jsonl")).unwrap();
        let new_key = replace_key(&mut node, &[]);
        node.start();
        peer.run_json(&["approve-key", &id, &new_key]);
        wait_for_agreement(&node, &peer, trustline);
        node.stop(Signal::TERM);
        peer.stop(Signal::TERM);
        let settings = sinbrook_store::local_settings::LocalSettings::load(&node.data_directory).unwrap();
        assert_eq!(settings.account_codes[&trustline], "C-4");
        assert_eq!(settings.bank_details, None);
        assert_eq!((settings.bank_approvals.len(), settings.logins.len(), settings.credentials.len()), (0, 0, 0));
    });
}
