//! What the owner is shown: totals, clearing states, the feed, metrics and signed totals.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::TrustlineId;

use crate::books::get_stdout;
use crate::support::{TestNode, build_command, open_trustline, wait_for_agreement, wait_until};

fn launch_firms() -> (TestNode, TestNode, TrustlineId) {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    (mill, bakery, trustline)
}

fn get_totals(node: &TestNode) -> [Value; 3] {
    let mut status = node.run_json(&["status"]);
    ["receivable", "payable", "written_off"].map(|field| status[field].take())
}

fn get_metrics(node: &TestNode) -> String {
    std::io::read_to_string(node.client.get_export("/metrics", &[]).unwrap().0).unwrap()
}

/// Waits for the clearing state `expected`, and returns the trustline.
#[track_caller]
fn wait_for_state(node: &TestNode, trustline: TrustlineId, expected: &str) -> Value {
    let mut view = Value::Null;
    wait_until(expected, || {
        view = json!(node.get_trustline(trustline).unwrap());
        view["clearing"]["state"] == expected
    });
    view
}

#[test]
fn opposite_invoices_count_in_full_until_they_are_set_off() {
    let (mill, bakery, trustline) = launch_firms();
    mill.run_json(&["set-off", "Bakery", "--set-off", "off"]);
    let build_item = |index| json!({"trustline_id": trustline, "number": format!("B-{index}"), "amount": "0.05"});
    for indexes in [0..1_000, 1_000..2_000] {
        let batch = json!({"items": Vec::from_iter(indexes.map(build_item))});
        bakery.client.post::<Value>("/v1/invoices/batch", &batch).unwrap();
    }
    mill.post_invoice(trustline, "M-1", "1000").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(get_totals(&mill), ["1000.00", "100.00", "0.00"]);
    assert_eq!(get_totals(&bakery), ["100.00", "1000.00", "0.00"]);

    bakery.run_json(&["dispute", "Mill", "D-1", "--invoice", "M-1", "--amount", "970"]);
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(get_totals(&mill), ["1000.00", "100.00", "0.00"]);
    mill.run_json(&["set-off", "Bakery", "--set-off", "on"]);
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(get_totals(&mill), ["970.00", "70.00", "0.00"]);
    let cleared = mill.run_json(&["cleared"]);
    assert_eq!([&cleared["cleared"], &cleared["credit_freed"], &cleared["items"][0]["cleared"]], ["30.00"; 3]);
}

#[test]
fn write_off_leaves_the_totals_the_warnings_and_the_alert() {
    let (mill, mut bakery, trustline) = launch_firms();
    let deli = TestNode::launch("Deli");
    let other_trustline = open_trustline(&mill, &deli);
    mill.post_invoice(other_trustline, "M-1", "300").unwrap();
    mill.post_invoice(trustline, "M-2", "800").unwrap();
    mill.run_json(&["limit", "Bakery", "--granted-limit", "0"]);
    wait_for_agreement(&mill, &deli, other_trustline);
    wait_for_agreement(&mill, &bakery, trustline);
    bakery.stop(Signal::TERM);
    wait_for_state(&mill, trustline, "peer_offline");
    let metrics = get_metrics(&mill);
    for (kind, count) in [("over_limit", 1), ("peer_offline", 1), ("split_lift", 0)] {
        assert!(metrics.contains(&format!("sinbrook_attention_items{{kind=\"{kind}\"}} {count}\n")), "{metrics}");
    }

    mill.run_json(&["write-off", "Bakery"]);
    assert_eq!(get_totals(&mill), ["300.00", "0.00", "800.00"]);
    assert_eq!(wait_for_state(&mill, trustline, "written_off")["peer"]["clearable"], "0.00");
    assert_eq!(mill.run_json(&["attention"])["items"], json!([]));
    let metrics = get_metrics(&mill);
    assert!(metrics.contains("sinbrook_trustlines 1\n") && metrics.contains("sinbrook_synced_trustlines 1\n"));
}

#[test]
fn trustline_shows_why_its_debt_is_not_cleared() {
    let (mill, bakery, trustline) = launch_firms();
    wait_for_state(&mill, trustline, "no_debt");
    mill.post_invoice(trustline, "M-1", "700").unwrap();
    assert_eq!(wait_for_state(&mill, trustline, "no_cycle")["clearing"]["amount"], "700.00");

    bakery.run_json(&["clearing", "off"]);
    let view = wait_for_state(&mill, trustline, "peer_paused");
    assert_eq!([&view["clearing"]["amount"], &view["peer"]["clearable"]], ["0.00"; 2]);
    assert_eq!(wait_for_state(&bakery, trustline, "clearing_off")["clearing"]["amount"], "0.00");
    assert!(
        get_stdout(mill.build_command(&["set-off", "Bakery"])).contains("The other firm has switched clearing off")
    );
    bakery.run_json(&["clearing", "on"]);

    mill.run_json(&["set-off", "Bakery", "--delay-hours", "48"]);
    let until = wait_for_state(&mill, trustline, "not_due")["clearing"]["until"].take();
    let remaining = serde_json::from_value::<jiff::Timestamp>(until).unwrap().duration_since(jiff::Timestamp::now());
    assert!((47..=48).contains(&remaining.as_hours()), "{remaining}");
    bakery.run_json(&["dispute", "Mill", "D-1", "--invoice", "M-1"]);
    wait_for_state(&mill, trustline, "held");

    // Each of these causes takes precedence over the earlier ones.
    let hour = (jiff::tz::TimeZone::system().to_datetime(jiff::Timestamp::now()).hour() + 12) % 24;
    for (arguments, expected) in [
        (&["clearing", "--hours", &format!("{hour:02}:00-{hour:02}:30")][..], "outside_hours"),
        (&["set-off", "Bakery", "--set-off", "off"], "set_off_disabled"),
        (&["block", "Bakery"], "key_blocked"),
    ] {
        mill.run_json(arguments);
        assert_eq!(wait_for_state(&mill, trustline, expected)["clearing"]["amount"], "0.00");
    }
}

#[test]
fn default_terms_apply_to_every_new_trustline_and_the_preview_shows_the_result() {
    let [mill, bakery, deli, farm] = ["Mill", "Bakery", "Deli", "Farm"].map(TestNode::launch);
    mill.run_json(&["default-set-off", "--delay-hours", "72"]);
    assert!(mill.run_failing(&["default-set-off", "--delay-hours", "9000"]).contains("delay_hours 9000"));
    let connect_firms = |inviter: &TestNode, invited: &TestNode| {
        let invitation = inviter.run_json(&["invite", "--granted-limit", "900"])["invitation"].take();
        let preview = invited.run_json(&["accept", invitation.as_str().unwrap(), "--dry-run"])["set_off"].take();
        invited.run_json(&["accept", invitation.as_str().unwrap(), "--yes"]);
        let trustline = TrustlineId::from_keys(inviter.public_key, invited.public_key);
        wait_for_agreement(inviter, invited, trustline);
        assert_eq!(preview, json!(invited.get_trustline(trustline).unwrap().set_off));
        preview
    };
    assert_eq!(connect_firms(&mill, &bakery)["delay_hours"], 72);
    assert_eq!(connect_firms(&deli, &mill)["delay_hours"], 72);
    assert_eq!(mill.get_trustline(open_trustline(&mill, &farm)).unwrap().set_off.delay_hours, 72);
}

#[test]
fn feed_has_each_late_refusal_once_even_if_it_is_dismissed() {
    let (mill, mut bakery, trustline) = launch_firms();
    let mut cursor = mill.run_json(&["changes"])["next_cursor"].take();
    for numbers in [["M-1", "M-2"], ["M-3", "M-4"]] {
        bakery.stop(Signal::TERM);
        wait_for_state(&mill, trustline, "peer_offline");
        for number in numbers {
            assert_eq!(mill.post_invoice(trustline, number, "2000000").unwrap(), "queued");
        }
        bakery.start();
        wait_for_agreement(&mill, &bakery, trustline);
        mill.run_json(&["dismiss", mill.run_json(&["refusals"])["items"][0]["id"].as_str().unwrap()]);
        assert_eq!(mill.run_json(&["refusals"])["items"][0]["number"], numbers[0]);
        for (expected, has_more) in [(json!(numbers[0]), true), (json!(numbers[1]), false), (Value::Null, false)] {
            let mut page = mill.run_json(&["changes", "--limit", "1", "--cursor", cursor.as_str().unwrap()]);
            assert_eq!((&page["refusals"][0]["number"], &page["has_more"]), (&expected, &json!(has_more)));
            cursor = page["next_cursor"].take();
        }
    }
}

#[test]
fn signed_totals_add_up_unless_altered_repeated_or_of_another_period() {
    let (mill, bakery, trustline) = launch_firms();
    mill.post_invoice(trustline, "M-1", "300").unwrap();
    bakery.post_invoice(trustline, "B-1", "200").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    let [first, second] = [&mill, &bakery].map(|node| get_stdout(node.build_command(&["signed-total"])));
    assert!(!first.contains("Bakery") && !first.contains(&bakery.public_key.to_string()));
    let add_to_first = |second: &str| {
        let paths = ["first.json", "second.json"].map(|name| mill.data_directory.join(name));
        paths.iter().zip([&*first, second]).for_each(|(path, text)| fs::write(path, text).unwrap());
        build_command(&["add-totals", "--json"]).args(paths).output().unwrap()
    };
    assert_eq!(serde_json::from_slice::<Value>(&add_to_first(&second).stdout).unwrap()["cleared"], "400.00");
    for (text, expected) in [
        (second.replace("\"200.00\"", "\"900.00\""), "was altered"),
        (first.clone(), "the same public_key"),
        (get_stdout(bakery.build_command(&["signed-total", "--from", "2020-01-01"])), "covers since 2020-01-01"),
        ("{}".into(), "not a file of"),
    ] {
        let output = add_to_first(&text);
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}

#[test]
fn answers_name_the_firm_that_must_act() {
    let (mill, bakery, trustline) = launch_firms();
    let receipt = mill.run_json(&["limit", "Bakery", "--granted-limit", "2000000"]);
    assert!(receipt.to_string().contains("raise its side too. Until then, its debt is limited to 1000000.00"));
    assert_eq!(mill.run_json(&["limit", "Bakery", "--granted-limit", "5000"])["message"], Value::Null);

    mill.post_invoice(trustline, "M-1", "300").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    bakery.run_json(&["announce-payment", "Mill", "T-1", "--invoice", "M-1"]);
    bakery.run_json(&["release", "Mill", "T-1"]);
    bakery.run_json(&["close", "Mill"]);
    wait_until("the trustline is closed", || !mill.get_trustline(trustline).unwrap().open);
    let message = mill.run_failing(&["confirm-payment", "Bakery", "T-1"]);
    assert!(message.contains("was released by the payer"), "{message}");
    assert!(mill.run_failing(&["invoice", "Bakery", "M-2", "1"]).contains("the other firm has closed it"));
    let closed_by = [&mill, &bakery].map(|node| node.run_json(&["trustlines"])["items"][0]["closed_by"].take());
    assert_eq!(closed_by, ["other_firm", "this_firm"]);
}

#[test]
fn clearing_hours_show_their_time_zone_and_refuse_an_invalid_one() {
    let mut mill = TestNode::create("Mill");
    mill.time_zone = Some("Europe/Berlln");
    mill.start();
    assert!(mill.run_failing(&["clearing", "--hours", "19:00-20:00"]).contains("Europe/Berlln"));
    mill.stop(Signal::TERM);
    mill.time_zone = Some("JST-9");
    mill.start();
    assert_eq!(mill.run_json(&["clearing", "--hours", "19:00-20:00"])["time_zone"], "UTC+09:00");
    mill.stop(Signal::TERM);
    mill.time_zone = Some("Europe/Berlln");
    mill.spawn();
    assert!(!mill.wait_for_exit().success() && mill.read_log().contains("Europe/Berlln"));
}
