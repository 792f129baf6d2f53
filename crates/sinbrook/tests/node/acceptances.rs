//! An invitation weakens no newer terms, and applies at both ends or at neither.

use std::fs;
use std::net::{SocketAddr, TcpListener};

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::ClientError;
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_store::local_settings::LocalSettings;

use crate::data_directory::{edit_contacts, reset_directory, write_backup};
use crate::disk_faults::DiskFaults;
use crate::invitations::{check_trustline, create_invitation, launch_without_listener};
use crate::relays::{join_relay, launch_relay};
use crate::support::{TestNode, allocate_loopback_address, get_error, open_trustline, wait_for_agreement, wait_until};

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

#[test]
fn invitation_does_not_undo_a_limit_of_a_newer_one() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = TrustlineId::from_keys(mill.public_key, bakery.public_key);
    for is_own_invitation in [true, false] {
        let older = invite_with_limit(&mill, "50000");
        if is_own_invitation {
            send_acceptance(&bakery, &invite_with_limit(&mill, "100")).unwrap();
        } else {
            mill.run_json(&["accept", &invite_with_limit(&bakery, "1"), "--granted-limit", "100", "--yes"]);
        }
        assert_eq!(get_error(send_acceptance(&bakery, &older)), (410, "invitation_refused".into()));
        assert_eq!(get_granted_limits([&mill, &bakery], trustline)[0], Amount(10_000));
    }
    for invitation in ["200", "300"].map(|limit| invite_with_limit(&mill, limit)) {
        send_acceptance(&bakery, &invitation).unwrap();
    }
    assert_eq!(get_granted_limits([&mill, &bakery], trustline)[0], Amount(30_000));
}

#[test]
fn empty_cell_of_a_second_invitation_keeps_the_limit_and_the_code() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let text = b"account_code,granted_limit,accepted_limit\nCUST-9,8000,\nSUPP-9,,3000\n";
    let results: Value = mill.client.post_bytes("/v1/accounts/import", &[], text).unwrap();
    for item in results["items"].as_array().unwrap() {
        send_acceptance(&bakery, item["invitation"].as_str().unwrap()).unwrap();
    }
    let trustline = check_trustline(&mill, &bakery);
    let view = mill.get_trustline(trustline).unwrap();
    assert_eq!((view.receivable_limit, view.payable_limit), (Amount(800_000), Amount(300_000)));
    assert_eq!(view.account_code.unwrap(), "CUST-9");
}

#[test]
fn reconnection_does_not_apply_a_waiting_acceptance() {
    let (mut mill, mut bakery) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    let trustline = open_trustline(&bakery, &mill);
    let address = bakery.config.advertised_address.clone().unwrap();
    for (is_revoked, expected) in [(true, Amount(100_000_000)), (false, Amount(900_000))] {
        let request = json!({"granted_limit": "9000", "accepted_limit": "9000", "peer_address": address});
        let issued: Value = mill.client.post("/v1/invitations", &request).unwrap();
        let invitation = issued["invitation"].as_str().unwrap();
        is_revoked.then(|| mill.run_json(&["revoke", issued["id"].as_str().unwrap()]));
        mill.stop(Signal::KILL);
        assert_eq!(send_acceptance(&bakery, invitation).unwrap()["state"], "waiting");
        bakery.stop(Signal::KILL);
        bakery.start();
        mill.start();
        wait_until("the inviter has answered", || {
            LocalSettings::load(&bakery.data_directory).unwrap().acceptances.is_empty()
        });
        assert_eq!(get_granted_limits([&mill, &bakery], trustline), [expected; 2]);
        let message = bakery.run_failing(&["accept", invitation, "--yes"]);
        assert!(message.contains(if is_revoked { "revoked" } else { "already accepted" }), "{message}");
    }
}

#[test]
fn acceptance_applies_at_both_ends_or_neither_after_a_kill_at_any_write() {
    for faulty_index in 0..2 {
        let mut nodes = ["Mill", "Bakery"].map(TestNode::launch);
        let trustline = open_trustline(&nodes[0], &nodes[1]);
        let faults = DiskFaults::install(&mut nodes[faulty_index]);
        for index in 0.. {
            let limit = (index + 1).to_string();
            let request = json!({"granted_limit": limit, "accepted_limit": limit});
            let issued: Value = nodes[0].client.post("/v1/invitations", &request).unwrap();
            nodes[faulty_index].stop(Signal::TERM);
            nodes[faulty_index].start();
            let (old_limits, code) = (get_granted_limits([&nodes[0], &nodes[1]], trustline), format!("S-{index}"));
            let request = json!({"invitation": issued["invitation"], "account_code": code});
            let accept = || nodes[1].client.post::<Value>("/v1/invitations/accept", &request);
            if !faults.inject_fault("kill", index, "ledger.sqlite-wal", accept).1 {
                assert!(index >= 6, "only {index} faults");
                break;
            }
            nodes[faulty_index].wait_for_exit();
            nodes[faulty_index].start();
            wait_until("no acceptance waits", || {
                LocalSettings::load(&nodes[1].data_directory).unwrap().acceptances.is_empty()
            });
            let limits = get_granted_limits([&nodes[0], &nodes[1]], trustline);
            let has_code = nodes[1].get_trustline(trustline).unwrap().account_code == Some(code);
            assert_eq!(limits, if has_code { [Amount((index as i64 + 1) * 100); 2] } else { old_limits }, "{index}");
        }
    }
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

    let superseded = create_invitation(&mill, &["--account-code", "C-2"]);
    mill.run_json(&["limit", "Bakery", "--granted-limit", "200"]);
    assert_eq!(get_error(send_acceptance(&bakery, &superseded)).0, 410);
    send_acceptance(&bakery, &create_invitation(&mill, &["--account-code", "C-2"])).unwrap();
}

#[test]
fn change_under_a_wrong_clock_does_not_extend_later_invitations() {
    let mut mill = TestNode::create("Mill");
    let (now, year) = (sinbrook_formats::calendar::read_wall_clock(), 365 * 86_400_000_000);
    edit_contacts(&mill, |local_settings| {
        _ = local_settings.superseded_invitations.insert(TrustlineId([1; 16]), now.shift(year))
    });
    mill.start();
    for options in [&["invite"][..], &["invite", "--valid-days", "7"]] {
        let expires_at: jiff::Timestamp = mill.run_json(options)["expires_at"].as_str().unwrap().parse().unwrap();
        assert!(expires_at.as_microsecond() < now.shift(year / 24).0, "{expires_at}");
    }
}

#[test]
fn withdrawn_opening_is_not_sent_after_a_restart() {
    let (mut mill, mut bakery) = (TestNode::launch("Mill"), TestNode::create("Bakery"));
    let issued = mill.run_json(&["invite"]);
    mill.stop(Signal::TERM);
    edit_contacts(&mill, |local_settings| {
        local_settings.invitations.values_mut().for_each(|issued| issued.accepted_by = Some(bakery.public_key))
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
fn invitation_after_a_lost_disk_keeps_a_longer_delay() {
    let (mill, mut bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    send_acceptance(&bakery, &create_invitation(&mill, &["--delay-hours", "1"])).unwrap();
    let trustline = check_trustline(&mill, &bakery);
    bakery.run_json(&["set-off", "Mill", "--delay-hours", "720"]);
    wait_for_agreement(&mill, &bakery, trustline);
    bakery.stop(Signal::KILL);
    crate::recovery::take_ledger(&bakery);
    fs::remove_file(bakery.data_directory.join("holders.json")).unwrap();
    bakery.start();
    send_acceptance(&bakery, &create_invitation(&mill, &["--delay-hours", "1"])).unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(json!(bakery.get_trustline(trustline).unwrap())["set_off"]["delay_hours"], 720);
}

#[test]
fn invitation_of_format_1_changes_no_open_side() {
    let [mut mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    open_trustline(&mill, &bakery);
    create_invitation(&mill, &[]);
    mill.stop(Signal::TERM);
    let mut local_settings = LocalSettings::load(&mill.data_directory).unwrap();
    let mut issued = local_settings.invitations.pop_first().unwrap().1;
    issued.invitation.extension = None;
    let invitation = issued.invitation.to_string();
    local_settings.invitations.insert(issued.invitation.get_id(), issued);
    edit_contacts(&mill, |stored| *stored = local_settings);
    mill.start();
    assert!(bakery.run_failing(&["accept", &invitation, "--yes"]).contains("closed or changed after"));
}

#[test]
fn limit_does_not_change_unless_the_older_invitations_are_superseded() {
    let ([mut mill, bakery], trustline) = crate::support::launch_pair();
    let faults = DiskFaults::install(&mut mill);
    create_invitation(&mill, &[]);
    mill.stop(Signal::TERM);
    mill.start();
    let lower_limit = || mill.run_failing(&["limit", &trustline.to_string(), "--granted-limit", "1"]);
    assert!(faults.inject_fault("full", 0, "ledger.sqlite-wal", lower_limit).1);
    mill.wait_for_exit();
    mill.start();
    assert_eq!(get_granted_limits([&mill, &bakery], trustline), [Amount(100_000_000); 2]);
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
    bakery.config.save(&bakery.data_directory).unwrap();
    bakery.start();
    mill.start();
    mill.run_json(&["clearing", "on"]);
    send_acceptance(&mill, bakery.run_json(&["invite", "--granted-limit", "5000"])["invitation"].as_str().unwrap())
        .unwrap();
    assert_eq!(get_granted_limits([&mill, &bakery], trustline), [Amount(1_000), Amount(500_000)]);
}

#[test]
fn preview_shows_the_limit_that_an_empty_cell_keeps_once_the_log_is_complete() {
    let ([mut mill, mut bakery], _) = crate::support::launch_pair();
    let import_row = |cell: &str| {
        let text = format!("account_code,granted_limit,accepted_limit\nC-1,5000,{cell}\n");
        let results: Value = bakery.client.post_bytes("/v1/accounts/import", &[], text.as_bytes()).unwrap();
        results["items"][0]["invitation"].as_str().unwrap().to_owned()
    };
    let get_shown_limit = |node: &TestNode, invitation: &str| {
        node.run_json(&["accept", invitation, "--dry-run"])["granted_limit"].clone()
    };
    let invitation = import_row("");
    assert_eq!((get_shown_limit(&mill, &invitation), &import_row("")), (json!("1000000.00"), &invitation));
    assert_eq!(get_shown_limit(&mill, &import_row("0")), "0.00");
    bakery.stop(Signal::TERM);
    mill.stop(Signal::TERM);
    let backup = write_backup(&mill, "backup");
    reset_directory(&mill, &[]);
    mill.run_json(&["restore", &backup]);
    mill.start();
    assert_eq!(get_shown_limit(&mill, &invitation), "0.00");
}

#[test]
fn preview_shows_zero_for_a_limit_that_the_invitation_ends() {
    let ([mill, bakery], trustline) = crate::support::launch_pair();
    let invitation = &bakery.run_json(&["invite", "--granted-limit", "5000"])["invitation"];
    let preview = mill.run_json(&["accept", invitation.as_str().unwrap(), "--dry-run"]);
    assert_eq!((&preview["granted_limit"], &preview["accepted_limit"]), (&json!("0.00"), &json!("5000.00")));
    send_acceptance(&mill, invitation.as_str().unwrap()).unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    let view = mill.get_trustline(trustline).unwrap();
    assert_eq!((view.receivable_limit, view.payable_limit), (Amount::ZERO, Amount(500_000)));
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
