//! Joining through invitations, singly and from a CSV file.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_store::config::Config;

use crate::support::{TestNode, get_error, open_trustline, wait_for_agreement, wait_until};

pub fn launch_without_listener(name: &str) -> TestNode {
    let mut node = TestNode::create(name);
    node.start_without_listener();
    node
}

pub fn create_invitation(inviter: &TestNode, options: &[&str]) -> String {
    let response = inviter.run_json(&[&["invite", "--granted-limit", "500"], options].concat());
    response["invitation"].as_str().unwrap().into()
}

/// Waits until the trustline is open, and checks that it takes an invoice.
pub fn check_trustline(creditor: &TestNode, debtor: &TestNode) -> TrustlineId {
    let trustline = TrustlineId::from_keys(creditor.public_key, debtor.public_key);
    wait_for_agreement(creditor, debtor, trustline);
    creditor.post_invoice(trustline, "1", "120.00").unwrap();
    wait_for_agreement(creditor, debtor, trustline);
    assert_eq!(debtor.get_trustline(trustline).unwrap().balance, Amount(-12_000));
    trustline
}

#[test]
fn invited_firm_without_a_listener_previews_and_accepts() {
    let (mill, bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    let invitation = create_invitation(&mill, &["--accepted-limit", "20", "--account-code", "C-1"]);

    let preview = bakery.run_json(&["accept", &invitation, "--dry-run"]);
    assert_eq!(
        [&preview["peer_name"], &preview["accepted_limit"], &preview["granted_limit"]],
        ["Mill", "500.00", "20.00"]
    );
    assert!(bakery.run_failing(&["accept", &invitation]).contains("--yes"));
    assert_eq!(bakery.get_status().trustline_count, 0);

    let receipt =
        bakery.run_json(&["accept", &invitation, "--yes", "--accepted-limit", "300", "--account-code", "S-1"]);
    assert_eq!(receipt["state"], "accepted");
    let trustline = check_trustline(&mill, &bakery);
    let view = mill.get_trustline(trustline).unwrap();
    assert_eq!((view.receivable_limit, view.payable_limit), (Amount(30_000), Amount(2_000)));
    assert_eq!(view.account_code.unwrap(), "C-1");
    assert_eq!(bakery.get_trustline(trustline).unwrap().account_code.unwrap(), "S-1");
}

#[test]
fn inviter_without_a_listener_dials_the_invited_firm_across_restarts() {
    let (mut mill, mut bakery) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    let invitation = create_invitation(&mill, &["--peer-address", bakery.config.advertised_address.as_ref().unwrap()]);
    mill.stop(Signal::KILL);
    assert_eq!(bakery.run_json(&["accept", &invitation, "--yes"])["state"], "waiting");
    bakery.stop(Signal::KILL);

    bakery.start();
    mill.start();
    check_trustline(&mill, &bakery);
    assert_eq!(mill.run_json(&["invitations"])["items"][0]["state"], "accepted");
}

#[test]
fn new_invitation_recovers_the_log_of_a_firm_that_nobody_can_dial() {
    let (mill, mut bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    bakery.run_json(&["accept", &create_invitation(&mill, &[]), "--yes"]);
    let trustline = check_trustline(&mill, &bakery);
    let entries = wait_for_agreement(&mill, &bakery, trustline);
    bakery.stop(Signal::KILL);
    crate::recovery::take_ledger(&bakery);
    fs::remove_file(bakery.data_directory.join("holders.json")).unwrap();

    bakery.start();
    bakery.run_json(&["accept", &create_invitation(&mill, &[]), "--yes"]);
    assert!(wait_for_agreement(&mill, &bakery, trustline).starts_with(&entries));
    assert_eq!(bakery.get_trustline(trustline).unwrap().balance, Amount(-12_000));
}

#[test]
fn says_so_when_neither_firm_can_dial() {
    let (mill, bakery) = (launch_without_listener("Mill"), launch_without_listener("Bakery"));
    assert!(mill.run_failing(&["invite"]).contains("peer address"));

    let unused_node = TestNode::create("Unused");
    let invitation =
        create_invitation(&mill, &["--peer-address", unused_node.config.advertised_address.as_ref().unwrap()]);
    assert!(bakery.run_failing(&["accept", &invitation, "--yes"]).contains("one of the two must open a port"));
    assert_eq!(bakery.get_status().trustline_count, 0);
}

#[test]
fn invitation_works_once_and_a_repeat_is_refused() {
    let [mut mill, bakery, cafe] = ["Mill", "Bakery", "Cafe"].map(TestNode::launch);
    let invitation = create_invitation(&mill, &[]);
    bakery.run_json(&["accept", &invitation, "--yes"]);
    let trustline = check_trustline(&mill, &bakery);
    mill.run_json(&["limit", "Bakery", "--granted-limit", "130"]);
    let entries = wait_for_agreement(&mill, &bakery, trustline);
    mill.stop(Signal::KILL);
    mill.start();

    assert!(cafe.run_failing(&["accept", &invitation, "--yes"]).contains("already used"));
    for option in ["--yes", "--dry-run"] {
        assert!(bakery.run_failing(&["accept", &invitation, option]).contains("already accepted"));
    }
    assert_eq!(wait_for_agreement(&mill, &bakery, trustline), entries);
    assert_eq!([mill.get_status().trustline_count, cafe.get_status().trustline_count], [1, 0]);
}

#[test]
fn used_invitation_does_not_reopen_a_trustline_even_if_only_the_log_remembers_it() {
    let [mill, mut bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let invitation = create_invitation(&mill, &[]);
    bakery.run_json(&["accept", &invitation, "--yes"]);
    let trustline = check_trustline(&mill, &bakery);
    bakery.run_json(&["close", "Mill"]);
    wait_until("the closure is saved", || !bakery.get_trustline(trustline).unwrap().open);
    bakery.stop(Signal::TERM);
    crate::data_directory::edit_contacts(&bakery, |local_settings| local_settings.invitations.clear());
    bakery.start();
    wait_until("the trustline is synced", || bakery.get_trustline(trustline).unwrap().synced);

    let result = bakery.client.post::<Value>("/v1/invitations/accept", &json!({"invitation": invitation}));
    assert_eq!(get_error(result), (410, "invitation_refused".into()));
    assert!(!bakery.get_trustline(trustline).unwrap().open);
}

#[test]
fn lists_the_text_of_an_invitation_only_on_request_of_the_full_token() {
    let mill = TestNode::launch("Mill");
    let invitation = create_invitation(&mill, &[]);
    assert_eq!(mill.run_json(&["invitations"])["items"][0].get("invitation"), None);
    let list_texts = |client: &Client| client.get::<Value>("/v1/invitations", &[("include_text", "true")]);
    assert_eq!(list_texts(&mill.client).unwrap()["items"][0]["invitation"], invitation);
    let reader = Client::new(&mill.config.get_api_url(), &mill.config.read_only_api_token);
    assert_eq!(get_error(list_texts(&reader)), (403, "read_only".into()));
}

#[test]
fn refuses_own_revoked_expired_and_foreign_currency_invitations() {
    let [mill, mut bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let revoked = mill.run_json(&["invite"]);
    let invitation = revoked["invitation"].as_str().unwrap();
    assert!(mill.run_failing(&["accept", invitation, "--yes"]).contains("this node made"));
    mill.run_json(&["revoke", revoked["id"].as_str().unwrap()]);
    assert!(bakery.run_failing(&["accept", invitation, "--yes"]).contains("revoked"));

    // A request that takes longer than the validity is refused, so each attempt has more time.
    let create_expiring = |seconds: i64| {
        let expires_at = sinbrook_formats::calendar::read_wall_clock().shift(seconds * 1_000_000);
        let request = json!({"expires_at": sinbrook_formats::calendar::to_timestamp(expires_at)});
        mill.client.post::<Value>("/v1/invitations", &request).ok()
    };
    let expiring = [2, 8, 32].into_iter().find_map(create_expiring).unwrap();
    wait_until("the invitation expires", || mill.run_json(&["invitations"])["items"][0]["state"] == "expired");
    let result = bakery.client.post::<Value>("/v1/invitations/accept", &json!({"invitation": expiring["invitation"]}));
    assert_eq!(get_error(result), (410, "invitation_refused".into()));

    bakery.stop(Signal::TERM);
    Config { currency: "USD".into(), ..bakery.config.clone() }.save(&bakery.data_directory).unwrap();
    bakery.start();
    assert!(bakery.run_failing(&["accept", &create_invitation(&mill, &[]), "--yes"]).contains("Mill uses EUR"));
    assert_eq!([mill.get_status().trustline_count, bakery.get_status().trustline_count], [0, 0]);
}

#[test]
fn csv_file_invites_new_accounts_and_sets_the_limits_of_known_ones() {
    let [mill, bakery, cafe] = ["Mill", "Bakery", "Cafe"].map(TestNode::launch);
    let known_trustline = open_trustline(&mill, &bakery);
    mill.run_json(&["account", "bakery", "C-1"]);
    let path = mill.data_directory.join("accounts.csv");
    let arguments = ["accounts", path.to_str().unwrap()];

    fs::write(&path, "account_code,granted_limit\nC-1,5\nc-1,6\n").unwrap();
    assert!(mill.run_failing(&arguments).contains("row 3: the account code \"c-1\" is also in row 2"));

    fs::write(
        &path,
        "Customers\nAccount Code;Name;Granted Limit;Accepted Limit\nc-1;Bakery;700,50;\n\nC-2;=Cafe;900;10\n",
    )
    .unwrap();
    let replaced = create_invitation(&mill, &["--account-code", "c-2"]);
    let results = mill.run_json(&arguments);
    assert!(cafe.run_failing(&["accept", &replaced, "--yes"]).contains("replaced"));
    assert_eq!([&results["items"][0]["result"], &results["items"][1]["result"]], ["saved", "invited"]);
    let terms = mill.get_trustline(known_trustline).unwrap().own;
    assert_eq!((terms.granted_limit, terms.accepted_limit), (Amount(70_050), Amount(100_000_000)));

    let invitation = results["items"][1]["invitation"].as_str().unwrap();
    let repeat = String::from_utf8(mill.build_command(&arguments).output().unwrap().stdout).unwrap();
    assert!(repeat.ends_with(&format!("C-2,'=Cafe,invited,{invitation},\n")), "{repeat}");
    cafe.run_json(&["accept", invitation, "--yes"]);
    let new_trustline = check_trustline(&mill, &cafe);
    assert_eq!(mill.get_trustline(new_trustline).unwrap().account_code.unwrap(), "C-2");
    assert!(mill.run_failing(&["account", "Cafe", "c-1"]).contains("already belongs"));
}
