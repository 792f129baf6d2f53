//! Set-off terms, consent, and the node's clearing hours.

use jiff::{ToSpan, ZonedDateTime};
use rustix::process::Signal;
use serde_json::json;
use sinbrook_protocol::{Amount, TrustlineId};

use crate::documents::Firms;
use crate::support::{TestNode, open_trustline, wait_for_agreement, wait_until};

#[test]
fn both_ends_record_the_terms_of_the_invitation_and_keep_them_when_reopened() {
    let (mut mill, bakery) = (TestNode::create("Mill"), TestNode::launch("Bakery"));
    mill.config.registration_number = Some("HRB 1".into());
    mill.save_config_and_start();
    let trustline = TrustlineId::from_keys(mill.public_key, bakery.public_key);
    let connect = |options: &[&str]| {
        let invitation = mill.run_json(&[&["invite", "--granted-limit", "900"], options].concat());
        let preview = bakery.run_json(&["accept", invitation["invitation"].as_str().unwrap(), "--dry-run"]);
        bakery.run_json(&["accept", invitation["invitation"].as_str().unwrap(), "--yes"]);
        wait_for_agreement(&mill, &bakery, trustline);
        preview
    };
    let expected = json!({"enabled": true, "after_due_date": true, "delay_hours": 48});
    let preview = connect(&["--after-due-date", "--delay-hours", "48", "--daily-approval-limit", "7"]);
    assert_eq!(preview["set_off"], expected);
    mill.run_json(&["invoice", "Bakery", "A", "100"]);
    wait_for_agreement(&mill, &bakery, trustline);
    let view = json!(bakery.get_trustline(trustline).unwrap());
    assert_eq!([&view["own"]["consent"]["set_off"], &view["peer"]["consent"]["set_off"]], [&expected; 2]);
    assert_eq!([&view["own"]["immature"], &view["own"]["clearable"]], ["100.00", "0.00"]);
    assert_eq!(view["peer"]["registration_number"], "HRB 1");

    mill.run_json(&["close", "Bakery"]);
    mill.run_json(&["reopen", "Bakery"]);
    connect(&[]);
    let view = bakery.get_trustline(trustline).unwrap();
    assert_eq!((view.open, json!(view.set_off), view.peer.daily_approval_limit), (true, expected, Some(Amount(700))));
}

#[test]
fn loop_clears_only_once_the_creditor_allows_set_offs_again() {
    let firms @ Firms { mill, bakery, trustline } = &Firms::launch();
    mill.run_json(&["set-off", "Bakery", "--set-off", "off"]);
    let farm = TestNode::launch("Farm");
    farm.post_invoice(open_trustline(&farm, mill), "F", "500").unwrap();
    bakery.post_invoice(open_trustline(bakery, &farm), "K", "500").unwrap();
    assert_eq!(bakery.get_trustline(*trustline).unwrap().own.clearable, Amount::ZERO);
    assert_eq!(firms.get_debt_and_hold(), ["150.00", "0.00"]);
    mill.run_json(&["set-off", "Bakery", "--set-off", "on"]);
    wait_until("the loop is cleared", || mill.get_status().totals.receivable == Amount::ZERO);
}

#[test]
fn clearing_hours_and_the_switch_survive_a_restart() {
    let mut mill = TestNode::launch("Mill");
    let format_hours = |offsets: [i64; 2]| {
        offsets.map(|offset| (ZonedDateTime::now().time() + offset.hours()).strftime("%R").to_string()).join("-")
    };
    let paused = mill.run_json(&["clearing", "--hours", &format_hours([2, 4])]);
    assert_eq!([&paused["enabled"], &paused["active"]], [true, false]);
    mill.stop(Signal::KILL);
    mill.start();
    assert_eq!((mill.run_json(&["clearing"]), mill.get_status().clearing), (paused, false));
    mill.run_json(&["clearing", "--hours", &format_hours([-2, 2])]);
    assert!(mill.get_status().clearing);
    assert!(mill.run_failing(&["clearing", "--hours", "8:00-08:00"]).contains("two different times"));
    mill.run_json(&["clearing", "off", "--all-day"]);
    mill.stop(Signal::KILL);
    mill.start();
    let clearing = mill.run_json(&["clearing"]);
    assert_eq!(json!([clearing["enabled"], clearing["hours"], clearing["active"]]), json!([false, null, false]));
}
