//! The whole data directory is lost or returns to an earlier state, and the recovery record brings the decisions back.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::TrustlineId;
use sinbrook_store::config::CONFIG_FILE_NAME;

use crate::data_directory::{read_files, reset_directory};
use crate::invitations::{check_trustline, create_invitation, launch_without_listener};
use crate::keys::{copy_node, replace_running_key};
use crate::recovery::{
    has_attention_item, launch_pair_without_holders, list_invoice_numbers, put_ledger, store_record, take_ledger,
};
use crate::relays::{join_relay, launch_relay};
use crate::support::{
    TestNode, allocate_loopback_address, launch_pair, open_trustline, wait_for_agreement, wait_until,
};

/// Returns a node, its peer and a further holder of its record, with the node on each side of the trustline in turn.
pub fn launch_both_sides() -> impl Iterator<Item = ([TestNode; 3], TrustlineId)> {
    (0..2).map(|index| {
        let (mut nodes, trustline) = launch_pair();
        nodes.rotate_left(index);
        let ([node, peer], holder) = (nodes, TestNode::launch("Farm"));
        open_trustline(&node, &holder);
        store_record(&node);
        ([node, peer, holder], trustline)
    })
}

fn get_recovery(node: &TestNode) -> Value {
    node.client.get("/v1/recovery", &[]).unwrap()
}

/// Waits until `node` has taken a record from its holders, and has resumed by itself.
pub fn wait_until_recovered(node: &TestNode) {
    wait_until("the node has recovered", || {
        let recovery = get_recovery(node);
        recovery["state"] == "running" && recovery["recovered_until"].is_string()
    });
    assert!(!has_attention_item(node, "restored"));
}

pub fn wait_for_question(node: &TestNode) {
    wait_until("the node waits for its owner", || get_recovery(node)["state"] == "waiting_for_owner");
    assert!(has_attention_item(node, "restored") && !node.get_status().clearing);
}

fn get_view(node: &TestNode, trustline: TrustlineId) -> Value {
    json!(node.get_trustline(trustline).unwrap())
}

/// Runs `sinbrook recover` in the emptied directory of the stopped `node`, and starts it.
fn restore_from_phrase(node: &mut TestNode, address: &str, options: &[&str]) {
    fs::remove_dir_all(&node.data_directory).unwrap();
    let output = node.build_command(&["recover", "--partner", address]).args(options).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    node.reload_files();
    node.start();
}

fn recover_from_phrase(node: &mut TestNode, address: &str, options: &[&str]) {
    restore_from_phrase(node, address, options);
    wait_until_recovered(node);
}

#[test]
fn rollback_undoes_no_decision_although_no_log_has_grown() {
    for ([mut node, mut peer, _holder], trustline) in launch_both_sides() {
        let id = trustline.to_string();
        peer.stop(Signal::TERM);
        wait_until("the connection has ended", || node.get_status().connected_count == 1);
        for number in ["kept", "withdrawn"] {
            node.post_invoice(trustline, number, "5.00").unwrap();
        }
        let invitation = node.run_json(&["invite"]);
        node.stop(Signal::KILL);
        let snapshot = read_files(&node);
        node.start();
        store_record(&node);
        let revoke = ["revoke", invitation["id"].as_str().unwrap()];
        for command in [
            &["withdraw", &id, "withdrawn", "--force"][..],
            &["write-off", &id],
            &["block", &id],
            &revoke,
            &["clearing", "off"],
        ] {
            node.run_json(command);
        }
        node.stop(Signal::KILL);
        reset_directory(&node, &snapshot);
        peer.start();
        peer.post_invoice(trustline, "false", "900.00").unwrap();
        node.start();
        wait_until_recovered(&node);
        let view = get_view(&node, trustline);
        assert!(view["block"].is_object() && view["write_off"].is_object() && view["balance"] == "0.00", "{view}");
        assert!(!node.get_status().clearing && node.run_json(&["invitations"])["items"] == json!([]));
        node.run_json(&["unblock", &id]);
        let numbers = BTreeSet::from_iter(list_invoice_numbers(&wait_for_agreement(&node, &peer, trustline)));
        assert_eq!(Vec::from_iter(numbers), ["false", "kept"]);
    }
}

/// The peer shows its replaced key before the holder returns the approval.
#[test]
fn automatic_block_of_an_old_disk_undoes_no_approval() {
    for ([mut node, mut peer, mut holder], trustline) in launch_both_sides() {
        node.stop(Signal::KILL);
        let snapshot = read_files(&node);
        node.start();
        let key = replace_running_key(&mut peer);
        wait_until("the old key is blocked", || get_view(&node, trustline)["block"].is_object());
        node.run_json(&["approve-key", &trustline.to_string(), &key]);
        wait_for_agreement(&node, &peer, trustline);
        store_record(&node);
        node.stop(Signal::KILL);
        holder.stop(Signal::TERM);
        reset_directory(&node, &snapshot);
        node.start();
        wait_until("the old key is blocked again", || get_view(&node, trustline)["block"].is_object());
        holder.start();
        wait_until_recovered(&node);
        wait_for_agreement(&node, &peer, trustline);
    }
}

#[test]
fn rollback_of_a_node_without_holders_needs_one_confirmation_once_a_log_has_grown() {
    let (mut nodes, trustline) = launch_pair_without_holders();
    for number in ["sequencer", "follower"] {
        let [node, peer] = &mut nodes;
        let invitation = create_invitation(node, &[]);
        node.stop(Signal::KILL);
        let snapshot = read_files(node);
        node.start();
        peer.post_invoice(trustline, number, "1.00").unwrap();
        let entries = wait_for_agreement(node, peer, trustline);
        node.stop(Signal::KILL);
        reset_directory(node, &snapshot);
        node.start();
        wait_for_question(node);
        assert!(peer.run_failing(&["accept", &invitation, "--yes"]).contains("revoked"));
        node.run_json(&["clearing", "on"]);
        node.stop(Signal::KILL);
        node.start();
        assert!(wait_for_agreement(node, peer, trustline).starts_with(&entries));
        assert!(!has_attention_item(node, "restored") && node.run_json(&["invitations"])["items"] == json!([]));
        nodes.reverse();
    }
}

/// For the original, this is the same as the rollback of a snapshot with its memory.
#[test]
fn original_that_resumes_after_its_copy_takes_the_decisions_of_that_copy() {
    for ([original, peer, _holder], trustline) in launch_both_sides() {
        let mut copy = TestNode::create(&original.config.name);
        original.send_signal(Signal::STOP);
        for (path, bytes) in read_files(&original).iter().filter(|(path, _)| !path.ends_with(CONFIG_FILE_NAME)) {
            fs::write(copy.data_directory.join(path.file_name().unwrap()), bytes).unwrap();
        }
        copy.config.advertised_address = original.config.advertised_address.clone();
        copy.save_config_and_start();
        wait_until("the copy has taken over", || copy.get_status().synced_count == 2);
        copy.post_invoice(trustline, "copy", "1.00").unwrap();
        copy.run_json(&["write-off", &trustline.to_string()]);
        store_record(&copy);
        copy.stop(Signal::KILL);
        original.send_signal(Signal::CONT);
        wait_until_recovered(&original);
        assert!(get_view(&original, trustline)["write_off"].is_object());
        assert_eq!(list_invoice_numbers(&wait_for_agreement(&original, &peer, trustline)), ["copy"]);
    }
}

#[test]
fn firm_that_loses_its_directory_under_load_comes_back_from_its_phrase_with_everything_saved() {
    let (mut mill, mut partners) = (TestNode::launch("Mill"), ["A", "B", "C", "D", "E"].map(TestNode::launch));
    let trustlines = partners.each_ref().map(|partner| open_trustline(&mill, partner));
    (0..3).for_each(|index| _ = open_trustline(&partners[index], &partners[index + 1]));
    partners[4].stop(Signal::TERM);
    assert_eq!(mill.post_invoice(trustlines[4], "queued", "7.00").unwrap(), "queued");
    mill.run_json(&["account", "A", "C-1"]);
    let (is_lost, old_token) = (AtomicBool::new(false), mill.config.api_token.clone());
    let saved = std::thread::scope(|scope| {
        let posters = Vec::from_iter((0..8).map(|poster| {
            let (issuer, trustline) = (if poster < 4 { &mill } else { &partners[poster % 4] }, trustlines[poster % 4]);
            let post_invoice = move |number: &String| {
                issuer.post_invoice(trustline, number, "1.00").is_ok_and(|state| state == "saved")
            };
            let numbers =
                (0..).map(move |index| format!("{poster}-{index}")).take_while(|_| !is_lost.load(Ordering::Relaxed));
            scope.spawn(move || (poster % 4, Vec::from_iter(numbers.filter(post_invoice))))
        }));
        wait_until("invoices flow", || mill.get_trustline(trustlines[3]).unwrap().entry_count > 100);
        store_record(&mill);
        wait_until("more invoices flow", || mill.get_trustline(trustlines[3]).unwrap().entry_count > 200);
        mill.send_signal(Signal::KILL);
        is_lost.store(true, Ordering::Relaxed);
        Vec::from_iter(posters.into_iter().map(|poster| poster.join().unwrap()))
    });
    mill.wait_for_exit();

    // The new computer has another address, and asks a partner that holds only the locator.
    let address = format!("{}:{}", allocate_loopback_address(), mill.config.listen_address.unwrap().port());
    recover_from_phrase(
        &mut mill,
        &partners[3].config.advertised_address.clone().unwrap(),
        &["--listen-address", &address],
    );
    partners[4].start();
    for (index, numbers) in saved.into_iter().chain([(4, vec!["queued".into()])]) {
        let logged =
            BTreeSet::from_iter(list_invoice_numbers(&wait_for_agreement(&mill, &partners[index], trustlines[index])));
        assert_eq!(numbers.iter().find(|number| !logged.contains(*number)), None);
    }
    assert_eq!(get_view(&mill, trustlines[0])["account_code"], "C-1");
    assert!(mill.get_status().clearing && mill.config.api_token != old_token);
}

#[test]
fn phrase_recovers_replaced_keys_through_a_relay() {
    let (relay, [mut mill, mut bakery]) = (launch_relay("Wholesaler"), ["Mill", "Bakery"].map(launch_without_listener));
    join_relay(&bakery, &relay);
    mill.run_json(&["accept", &create_invitation(&bakery, &["--accepted-limit", "500"]), "--yes"]);
    let (trustline, first_phrase) = (check_trustline(&mill, &bakery), mill.phrase.clone());
    bakery.run_json(&["approve-key", "Mill", &replace_running_key(&mut mill)]);
    let key = replace_running_key(&mut bakery);
    [&mill, &relay].iter().for_each(|node| _ = node.run_json(&["approve-key", "Bakery", &key]));
    let entries = wait_for_agreement(&mill, &bakery, trustline);
    store_record(&mill);
    let (first_key, address) =
        (mill.public_key, bakery.run_json(&["addresses"])["addresses"][0].as_str().unwrap().to_owned());
    mill.stop(Signal::KILL);
    let phrase = std::mem::replace(&mut mill.phrase, first_phrase);
    assert!(mill.run_failing(&["recover", "--partner", &address]).contains("has no recovery record for this phrase"));
    mill.phrase = phrase;
    assert!(mill.run_failing(&["recover", "--partner", &address]).contains("has a ledger with trustlines"));
    restore_from_phrase(&mut mill, &address, &[]);
    // Later holders could not dial it, so its only one cannot show that there are none.
    wait_for_question(&mill);
    assert!(get_recovery(&mill)["recovered_until"].is_string());
    assert_eq!((wait_for_agreement(&mill, &bakery, trustline), mill.public_key), (entries, first_key));
}

#[test]
fn entries_return_up_to_the_last_record_if_both_ends_lose_their_ledgers() {
    for ([mut node, mut peer, mut holder], trustline) in launch_both_sides() {
        open_trustline(&peer, &holder);
        node.post_invoice(trustline, "stored", "1.00").unwrap();
        wait_for_agreement(&node, &peer, trustline);
        [&node, &peer].into_iter().for_each(store_record);
        holder.stop(Signal::TERM);
        node.post_invoice(trustline, "later", "2.00").unwrap();
        for end in [&mut node, &mut peer] {
            end.stop(Signal::KILL);
            take_ledger(end);
        }
        [&mut holder, &mut node, &mut peer].into_iter().for_each(TestNode::start);
        [&node, &peer].into_iter().for_each(wait_until_recovered);
        assert_eq!(list_invoice_numbers(&wait_for_agreement(&node, &peer, trustline)), ["stored"]);
        node.stop(Signal::TERM);
        node.start();
        assert!([&node, &peer].iter().all(|end| has_attention_item(end, "lost_entries")));
    }
}

#[test]
fn restored_document_that_is_newer_than_every_record_waits_for_the_owner() {
    let ([node, mut peer], trustline) = launch_pair();
    store_record(&node);
    crate::answers::stop_peer(&node, &mut peer);
    assert_eq!(node.post_invoice(trustline, "withdrawn", "5.00").unwrap(), "queued");
    let mut restored = copy_node(&node, &node.config.name);
    node.config.save(&restored.data_directory).unwrap();
    drop(node);
    restored.reload_files();
    [&mut restored, &mut peer].into_iter().for_each(TestNode::start);
    wait_until("the trustline has caught up", || get_view(&restored, trustline)["synced"] == true);
    assert_eq!(restored.post_invoice(trustline, "new", "1.00").unwrap(), "saved");
    assert_eq!(get_recovery(&restored)["state"], "waiting_for_owner");
    restored.run_json(&["withdraw", &trustline.to_string(), "withdrawn", "--force"]);
    wait_until("the node has resumed", || get_recovery(&restored)["state"] == "running");
    assert_eq!(list_invoice_numbers(&wait_for_agreement(&restored, &peer, trustline)), ["new"]);
}

#[test]
fn block_of_the_only_holder_outlasts_a_lost_or_old_ledger() {
    for is_lost in [false, true] {
        let ([mut node, thief], trustline) = launch_pair();
        store_record(&node);
        node.stop(Signal::TERM);
        let old_ledger = take_ledger(&node);
        put_ledger(&old_ledger);
        node.start();
        wait_for_agreement(&node, &thief, trustline);
        node.run_json(&["block", &trustline.to_string()]);
        node.stop(Signal::KILL);
        take_ledger(&node);
        (!is_lost).then(|| put_ledger(&old_ledger));
        node.start();
        wait_until("the thief has dialed", || node.get_trustline(trustline).is_ok());
        assert!(get_view(&node, trustline)["block"].is_object() && has_attention_item(&node, "restored"));
    }
}

#[test]
fn decisions_that_no_holder_has_received_outlast_a_lost_or_old_ledger() {
    for is_lost in [false, true] {
        let ([mut node, mut peer], trustline) = launch_pair();
        let id = trustline.to_string();
        store_record(&node);
        node.post_invoice(trustline, "saved", "1.00").unwrap();
        peer.stop(Signal::TERM);
        wait_until("the connection has ended", || node.get_status().connected_count == 0);
        node.post_invoice(trustline, "withdrawn", "5.00").unwrap();
        node.stop(Signal::TERM);
        let old_ledger = take_ledger(&node);
        put_ledger(&old_ledger);
        node.start();
        for command in [&["withdraw", &id, "withdrawn", "--force"][..], &["write-off", &id], &["clearing", "off"]] {
            node.run_json(command);
        }
        node.stop(Signal::KILL);
        take_ledger(&node);
        (!is_lost).then(|| put_ledger(&old_ledger));
        [&mut node, &mut peer].into_iter().for_each(TestNode::start);
        wait_until("the node has the trustline", || node.get_trustline(trustline).is_ok());
        assert_eq!(list_invoice_numbers(&wait_for_agreement(&node, &peer, trustline)), ["saved"]);
        assert!(get_view(&node, trustline)["write_off"].is_object() && !node.get_status().clearing);
    }
}

/// Nothing tells this start from an ordinary one.
#[test]
fn rollback_undoes_a_withdrawal_that_no_holder_has_received() {
    let ([mut node, mut peer], trustline) = launch_pair();
    peer.stop(Signal::TERM);
    wait_until("the connection has ended", || node.get_status().connected_count == 0);
    node.post_invoice(trustline, "withdrawn", "5.00").unwrap();
    let snapshot = read_files(&node);
    node.run_json(&["withdraw", &peer.config.name, "withdrawn", "--force"]);
    node.stop(Signal::KILL);
    reset_directory(&node, &snapshot);
    [&mut node, &mut peer].into_iter().for_each(TestNode::start);
    let numbers = list_invoice_numbers(&wait_for_agreement(&node, &peer, trustline));
    assert_eq!(numbers, ["withdrawn"]);
}

#[test]
fn recovery_without_logs_replaces_a_branch_at_the_holders_too() {
    for ([mut node, mut peer, holder], trustline) in launch_both_sides() {
        // The record has a branch that the peer has never stored with its only holder, which is the node.
        peer.stop(Signal::TERM);
        let peer_snapshot = read_files(&peer);
        peer.start();
        node.post_invoice(trustline, "abandoned", "1.00").unwrap();
        wait_for_agreement(&node, &peer, trustline);
        store_record(&node);
        [&mut node, &mut peer].into_iter().for_each(|end| _ = end.stop(Signal::KILL));
        reset_directory(&peer, &peer_snapshot);
        peer.start();
        for options in [&["--without-logs"][..], &[]] {
            recover_from_phrase(&mut node, holder.config.advertised_address.as_ref().unwrap(), options);
            node.post_invoice(trustline, "kept", "2.00").unwrap();
            assert_eq!(list_invoice_numbers(&wait_for_agreement(&node, &peer, trustline)), ["kept"]);
            store_record(&node);
            node.stop(Signal::KILL);
        }
    }
}
