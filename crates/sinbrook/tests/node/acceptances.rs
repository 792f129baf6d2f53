//! An invitation opens both sides or neither, and changes no side that has opened before.

use std::fs;
use std::net::{SocketAddr, TcpListener};

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::ClientError;
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_store::local_settings::{Invitation, InvitationState};

use crate::data_directory::{edit_contacts, reset_directory, write_backup};
use crate::disk_faults::DiskFaults;
use crate::invitations::{check_trustline, create_invitation, launch_without_listener};
use crate::relays::{join_relay, launch_relay};
use crate::support::{TestNode, allocate_loopback_address, open_trustline, wait_for_agreement, wait_until};

fn invite_with_limit(inviter: &TestNode, granted_limit: &str) -> String {
    let request = json!({"granted_limit": granted_limit, "accepted_limit": "5000"});
    inviter.client.post::<Value>("/v1/invitations", &request).unwrap()["invitation"].as_str().unwrap().into()
}

fn send_acceptance(node: &TestNode, invitation: &str) -> Result<Value, ClientError> {
    node.client.post("/v1/invitations/accept", &json!({"invitation": invitation, "account_code": "S-7"}))
}

fn get_granted_limits(nodes: [&TestNode; 2], trustline: TrustlineId) -> [Amount; 2] {
    wait_for_agreement(nodes[0], nodes[1], trustline);
    nodes.map(|node| node.get_trustline(trustline).unwrap().own.granted_limit)
}

/// Waits until the inviter has answered each acceptance of `node`.
pub fn wait_for_answers(node: &TestNode) {
    let is_answered = |item: &Value| item["state"] != "waiting";
    wait_until("no acceptance waits", || {
        node.run_json(&["invitations"])["items"].as_array().unwrap().iter().all(is_answered)
    });
}

#[test]
fn earlier_and_later_invitations_of_either_firm_change_no_terms_and_reopen_nothing() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let earlier = invite_with_limit(&mill, "50000");
    send_acceptance(&bakery, &invite_with_limit(&mill, "100")).unwrap();
    let trustline = TrustlineId::from_keys(mill.public_key, bakery.public_key);
    wait_for_agreement(&mill, &bakery, trustline);
    mill.run_json(&["limit", "Bakery", "--granted-limit", "1"]);
    mill.run_json(&["close", "Bakery"]);
    let expected = mill.list_entries(trustline).unwrap();
    let later = create_invitation(&mill, &["--set-off", "off"]);
    assert!(
        bakery.run_failing(&["accept", &later, "--yes", "--granted-limit", "7"]).contains("changes none of its terms")
    );
    for (node, invitation) in [(&bakery, earlier), (&bakery, later), (&mill, invite_with_limit(&bakery, "9"))] {
        assert_eq!(node.run_json(&["accept", &invitation, "--dry-run"])["has_trustline"], true);
        assert_eq!(send_acceptance(node, &invitation).unwrap()["had_trustline"], true);
    }
    assert_eq!([mill.get_status().pending_count, bakery.get_status().pending_count], [0, 0]);
    assert_eq!(mill.list_entries(trustline).unwrap(), expected);
    let items = mill.run_json(&["invitations"])["items"].take();
    let notes = items.as_array().unwrap().iter().map(|item| (item["peer_name"].as_str(), item["message"].is_string()));
    assert_eq!(Vec::from_iter(notes), [true, false, true].map(|has_note| (Some("Bakery"), has_note)));
}

#[test]
fn lists_a_waiting_acceptance_and_its_refusal() {
    let (mut mill, mut bakery) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    let issued = mill.run_json(&["invite", "--peer-address", bakery.config.advertised_address.as_ref().unwrap()]);
    let invitation = issued["invitation"].as_str().unwrap();
    mill.run_json(&["revoke", issued["id"].as_str().unwrap()]);
    mill.stop(Signal::KILL);
    assert_eq!(send_acceptance(&bakery, invitation).unwrap()["state"], "waiting");
    bakery.stop(Signal::KILL);
    bakery.start();
    let item = bakery.run_json(&["invitations"])["items"][0].take();
    assert_eq!([&item["state"], &item["peer_name"], &item["account_code"]], ["waiting", "Mill", "S-7"]);
    mill.start();
    wait_for_answers(&bakery);
    let item = bakery.run_json(&["invitations"])["items"][0].take();
    assert!(item["state"] == "refused" && item["message"].as_str().unwrap().contains("revoked"), "{item}");
    assert!(bakery.run_failing(&["accept", invitation, "--yes"]).contains("revoked"));
    bakery.run_json(&["revoke", item["id"].as_str().unwrap()]);
    assert_eq!((&bakery.run_json(&["invitations"])["items"], bakery.get_status().trustline_count), (&json!([]), 0));
}

#[test]
fn completes_the_stored_acceptance_of_an_earlier_format() {
    let (mill, mut bakery) = (TestNode::launch("Mill"), TestNode::create("Bakery"));
    let invitation: Invitation = create_invitation(&mill, &[]).parse().unwrap();
    let terms = json!({"granted_limit": "0.00", "accepted_limit": "300.00", "daily_approval_limit": null});
    let acceptance = json!({"invitation": invitation, "terms": terms, "account_code": "S-1", "last_created_at": 0});
    edit_contacts(&bakery, |settings| {
        _ = settings.acceptances.insert(mill.public_key, serde_json::from_value(acceptance).unwrap())
    });
    bakery.start();
    let trustline = check_trustline(&mill, &bakery);
    wait_for_answers(&bakery);
    let view = bakery.get_trustline(trustline).unwrap();
    assert_eq!((view.payable_limit, view.account_code.as_deref()), (Amount(30_000), Some("S-1")));
}

#[test]
fn acceptance_opens_both_sides_or_neither_after_a_kill_at_any_write() {
    for faulty_index in 0..2 {
        for index in 0.. {
            let mut nodes = ["Mill", "Bakery"].map(TestNode::launch);
            let faults = DiskFaults::install(&mut nodes[faulty_index]);
            let invitation = invite_with_limit(&nodes[0], "100");
            nodes[faulty_index].stop(Signal::TERM);
            nodes[faulty_index].start();
            if !faults.inject_fault("kill", index, "ledger.sqlite-wal", || send_acceptance(&nodes[1], &invitation)).1 {
                assert!(index >= 6, "only {index} faults");
                break;
            }
            nodes[faulty_index].wait_for_exit();
            nodes[faulty_index].start();
            wait_for_answers(&nodes[1]);
            let trustline = TrustlineId::from_keys(nodes[0].public_key, nodes[1].public_key);
            match nodes[1].get_trustline(trustline) {
                Ok(view) => {
                    assert_eq!(view.account_code.unwrap(), "S-7", "{index}");
                    assert_eq!(
                        get_granted_limits([&nodes[0], &nodes[1]], trustline),
                        [Amount(10_000), Amount(500_000)]
                    );
                }
                Err(_) => assert_eq!(nodes[0].run_json(&["invitations"])["items"][0]["state"], "open", "{index}"),
            }
        }
    }
}

#[test]
fn invitation_after_a_lost_disk_keeps_the_terms_of_the_returning_log() {
    let (mill, mut bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    send_acceptance(&bakery, &create_invitation(&mill, &["--delay-hours", "1"])).unwrap();
    let trustline = check_trustline(&mill, &bakery);
    bakery.run_json(&["set-off", "Mill", "--delay-hours", "720"]);
    bakery.run_json(&["limit", "Mill", "--accepted-limit", "130"]);
    let expected = wait_for_agreement(&mill, &bakery, trustline);
    bakery.stop(Signal::KILL);
    crate::recovery::take_ledger(&bakery);
    fs::remove_file(bakery.data_directory.join("holders.json")).unwrap();
    bakery.start();
    send_acceptance(&bakery, &create_invitation(&mill, &["--delay-hours", "1"])).unwrap();
    assert_eq!(wait_for_agreement(&mill, &bakery, trustline), expected);
}

#[test]
fn repeated_invite_prints_an_invitation_that_can_be_accepted() {
    let mut relays = ["First", "Second"].map(launch_relay);
    let [mill, bakery] = ["Mill", "Bakery"].map(launch_without_listener);
    join_relay(&mill, &relays[0]);
    let stale = create_invitation(&mill, &["--account-code", "C-1"]);
    join_relay(&mill, &relays[1]);
    assert_eq!(create_invitation(&mill, &["--account-code", "C-1"]), stale);
    relays[0].stop(Signal::KILL);
    wait_until("the relay is gone", || mill.get_status().connected_count == 1);
    send_acceptance(&bakery, &create_invitation(&mill, &["--account-code", "C-1"])).unwrap();
    check_trustline(&mill, &bakery);
}

#[test]
fn withdrawn_opening_is_not_sent_after_a_restart() {
    let (mut mill, mut bakery) = (TestNode::launch("Mill"), TestNode::create("Bakery"));
    let issued = mill.run_json(&["invite"]);
    mill.stop(Signal::TERM);
    edit_contacts(&mill, |local_settings| {
        local_settings
            .invitations
            .values_mut()
            .for_each(|issued| issued.state = InvitationState::Accepted(bakery.public_key))
    });
    mill.start();
    wait_until("the opening is queued", || mill.get_status().pending_count == 1);
    let trustline = TrustlineId::from_keys(mill.public_key, bakery.public_key);
    let number = format!("invitation-{}", issued["id"].as_str().unwrap());
    mill.run_json(&["withdraw", &trustline.to_string(), &number, "--force"]);
    mill.stop(Signal::TERM);
    mill.start();
    bakery.start();
    bakery.open_side(&mill, mill.config.advertised_address.as_deref());
    wait_until("the peer's opening is saved", || mill.list_entries(trustline).is_ok_and(|entries| !entries.is_empty()));
    assert_eq!((mill.list_entries(trustline).unwrap().len(), mill.get_status().pending_count), (1, 0));
}

#[test]
fn offers_to_a_silent_address_take_few_sockets() {
    let mill = TestNode::launch("Mill");
    let listener = TcpListener::bind((allocate_loopback_address(), 0)).unwrap();
    let rows = (0..600).map(|index| format!("C-{index},1,{}\n", listener.local_addr().unwrap()));
    let text = format!("account_code,granted_limit,peer_address\n{}", String::from_iter(rows));
    mill.client.post_bytes::<Value>("/v1/accounts/import", &[], text.as_bytes()).unwrap();
    let _streams = Vec::from_iter(listener.incoming().take(200));
    let descriptor_count = fs::read_dir(format!("/proc/{}/fd", mill.get_pid().as_raw_nonzero())).unwrap().count();
    assert!(descriptor_count < 320, "{descriptor_count}");
}

#[test]
fn acceptance_on_an_old_backup_keeps_a_limit_that_was_lowered_since() {
    let (mut mill, mut bakery) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    let trustline = open_trustline(&bakery, &mill);
    let backup = write_backup(&mill, "backup");
    mill.run_json(&["limit", &trustline.to_string(), "--granted-limit", "10"]);
    wait_for_agreement(&mill, &bakery, trustline);
    let address = SocketAddr::new(allocate_loopback_address().into(), bakery.config.listen_address.unwrap().port());
    mill.stop(Signal::KILL);
    reset_directory(&mill, &[]);
    mill.run_json(&["restore", &backup]);
    bakery.stop(Signal::TERM);
    (bakery.config.listen_address, bakery.config.advertised_address) = (Some(address), Some(address.to_string()));
    bakery.save_config_and_start();
    mill.start();
    mill.run_json(&["clearing", "on"]);
    send_acceptance(&mill, bakery.run_json(&["invite", "--granted-limit", "5000"])["invitation"].as_str().unwrap())
        .unwrap();
    assert_eq!(get_granted_limits([&mill, &bakery], trustline), [Amount(1_000), Amount(100_000_000)]);
}

#[test]
fn promised_account_code_goes_to_no_other_firm() {
    let [mill, bakery, mut farm, cafe] = ["Mill", "Bakery", "Farm", "Cafe"].map(TestNode::launch);
    open_trustline(&mill, &bakery);
    let invitation = create_invitation(&mill, &["--account-code", "C-1"]);
    let farm_invitation =
        create_invitation(&farm, &["--peer-address", &mill.config.advertised_address.clone().unwrap()]);
    let cafe_invitation = create_invitation(&cafe, &[]);
    farm.stop(Signal::TERM);
    assert_eq!(send_acceptance(&mill, &farm_invitation).unwrap()["state"], "waiting");
    for (code, cause) in [("c-1", "an open invitation"), ("s-7", "the accepted invitation of \"Farm\"")] {
        assert!(mill.run_failing(&["account", "Bakery", code]).contains(cause));
        assert!(mill.run_failing(&["accept", &cafe_invitation, "--yes", "--account-code", code]).contains(cause));
    }
    assert!(mill.run_failing(&["invite", "--account-code", "S-7"]).contains("Farm"));
    send_acceptance(&cafe, &invitation).unwrap();
    assert_eq!(mill.get_trustline(check_trustline(&mill, &cafe)).unwrap().account_code.unwrap(), "C-1");
}
