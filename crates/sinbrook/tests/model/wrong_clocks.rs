//! Two real nodes share a clock that was a year ahead. The test is here because `preload.c` also shifts the engine's clock.

use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use serde_json::Value;

use crate::processes::{FIRST_TIME_OFFSET, compile_preload};
use crate::support::{TestNode, create_pair, open_trustline, wait_for_agreement, wait_until};

fn read_output(node: &TestNode, arguments: &[&str]) -> String {
    let output = node.build_command(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn confirmed_date_moves_the_set_offs_of_a_future_log_into_the_books_of_today() {
    let (preload_directory, control, mut nodes) =
        (compile_preload(), tempfile::NamedTempFile::new().unwrap(), create_pair());
    // The true time is noon, so that the date does not change during the test.
    let now = jiff::Timestamp::now();
    let (noon_offset, today) = (43_200 - now.as_second() % 86_400, now.strftime("%F").to_string());
    control.as_file().set_len(32).unwrap();
    let set_clock = |day_count: i64| {
        control.as_file().write_all_at(&(noon_offset + 86_400 * day_count).to_ne_bytes(), FIRST_TIME_OFFSET).unwrap()
    };
    set_clock(365);
    for node in &mut nodes {
        node.environment = vec![
            ("LD_PRELOAD", preload_directory.path().join("preload.so")),
            ("MODEL_CONTROL_PATH", control.path().into()),
        ];
        node.start();
    }
    let trustline = open_trustline(&nodes[0], &nodes[1]);
    nodes[0].post_invoice(trustline, "INV-1", "100").unwrap();
    nodes[1].post_invoice(trustline, "BILL-1", "10").unwrap();
    wait_until("the bill is set off", || read_output(&nodes[0], &["notices"]).contains("SO-"));
    nodes.iter_mut().for_each(|node| _ = node.stop(Signal::TERM));
    set_clock(0);
    nodes.iter_mut().for_each(TestNode::start);
    let [first, second] = &nodes;
    wait_for_agreement(first, second, trustline);
    let period = ["--from", &today, "--to", &today];
    let read_export = |node| read_output(node, &[&["export", "xero", "--allow-provisional"], &period[..]].concat());
    assert!(!read_export(first).contains("BILL-1") && read_output(first, &["attention"]).contains("confirm-date"));

    assert!(!first.build_command(&["confirm-date", "2020-01-01"]).output().unwrap().status.success());
    let effects = [first, first, second, second].map(|node| node.run_json(&["confirm-date", &today])["effect"].take());
    assert!(effects[0] == effects[2] && effects[1] == effects[3] && effects[0] != effects[1], "{effects:?}");
    wait_for_agreement(first, second, trustline);
    // Only the first node has books from before the reset.
    for node in &nodes {
        assert!(read_export(node).contains("BILL-1") && !read_output(node, &["attention"]).contains("confirm-date"));
        let cleared: Value = node.client.get("/v1/cleared", &[("from", &today), ("to", &today)]).unwrap();
        assert!(cleared.to_string().contains("\"10.00\""), "{cleared}");
        let path = node.data_directory.with_extension("json");
        read_output(node, &[&["statement", "set-offs", "--output", path.to_str().unwrap()], &period[..]].concat());
        let output =
            std::process::Command::new(env!("CARGO_BIN_EXE_sinbrook")).arg("verify").arg(&path).output().unwrap();
        assert!(output.status.success() && std::fs::read_to_string(path).unwrap().contains("BILL-1"), "{output:?}");
    }
}
