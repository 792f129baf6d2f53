//! Exports of running nodes that are restored, damaged or read slowly.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::TrustlineId;

use crate::books::get_stdout;
use crate::data_directory::{read_files, reset_directory, write_backup};
use crate::disk_faults::{DiskFaults, compile_library};
use crate::recovery::store_record;
use crate::support::{
    TestNode, create_pair, format_day, get_error, launch_pair, open_trustline, wait_for_agreement, wait_until,
};

/// Sends an HTTP/1.0 request for `target`, and returns the response's header in lower case, and its unread body.
fn start_download(node: &TestNode, target: &str) -> (String, BufReader<TcpStream>) {
    start_download_with_token(node, target, &node.config.api_token)
}

fn start_download_with_token(node: &TestNode, target: &str, token: &str) -> (String, BufReader<TcpStream>) {
    let mut stream = TcpStream::connect(node.config.api_address).unwrap();
    write!(stream, "GET {target} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    let (mut reader, mut header) = (BufReader::new(stream), String::new());
    while !header.ends_with("\r\n\r\n") {
        assert_ne!(reader.read_line(&mut header).unwrap(), 0, "{header}");
    }
    (header.to_lowercase(), reader)
}

/// Posts `batch_count` thousands of invoices with long numbers.
fn post_batches(node: &TestNode, trustline: TrustlineId, batch_count: usize) {
    for batch in 0..batch_count {
        let build_invoice =
            |index| json!({"trustline_id": trustline, "number": format!("{batch}-{index:0190}"), "amount": "1"});
        let items = Vec::from_iter((0..1_000).map(build_invoice));
        node.client.post::<Value>("/v1/invoices/batch", &json!({"items": items})).unwrap();
    }
}

/// Posts an invoice of `peer`, and waits until it is set off against a larger one of `node`.
fn post_bill(node: &TestNode, peer: &TestNode, trustline: TrustlineId, number: &str) {
    wait_for_agreement(node, peer, trustline);
    peer.post_invoice(trustline, number, "10").unwrap();
    wait_until("the bill is set off", || {
        node.run_json(&["invoices", "--search", number])["items"][0]["status"] == "paid"
    });
    wait_for_agreement(node, peer, trustline);
}

#[test]
fn only_a_confirmed_export_with_the_full_token_moves_late_set_offs() {
    // To the API, each entry is four days old when it arrives.
    let [mut node, mut peer] = create_pair();
    node.environment = vec![("LD_PRELOAD", compile_library(&node, "fast_clock.c"))];
    [&mut node, &mut peer].into_iter().for_each(TestNode::start);
    let trustline = open_trustline(&node, &peer);
    node.post_invoice(trustline, "INV-1", "100").unwrap();
    wait_for_agreement(&node, &peer, trustline);
    node.run_json(&["invoices"]);
    [&mut node, &mut peer].into_iter().for_each(|node| _ = node.stop(Signal::TERM));
    node.start();

    let (last_date, next_date) = (format_day(2), format_day(3));
    let export =
        |node: &TestNode, period: &[&str]| get_stdout(node.build_command(&[&["export", "xero"], period].concat()));
    let read_journal = |node: &TestNode| get_stdout(node.build_command(&["journal", "--to", &last_date]));
    export(&node, &["--to", &last_date, "--allow-stale"]);
    peer.start();
    post_bill(&node, &peer, trustline, "BILL-1");
    let token = node.config.read_only_api_token.clone();
    let (header, _) =
        start_download_with_token(&node, &format!("/v1/notices/export?layout=xero&to={last_date}"), &token);
    assert!(header.starts_with("http/1.0 200"), "{header}");
    export(&node, &["--allow-provisional"]);
    export(&node, &["--allow-provisional", "--to", &format_day(4)]);
    read_journal(&node);
    post_bill(&node, &peer, trustline, "BILL-2");
    let closed_rows = export(&node, &["--to", &last_date]);
    assert!(closed_rows.contains("BILL-1") && closed_rows.contains("BILL-2"), "{closed_rows}");

    node.stop(Signal::KILL);
    node.start();
    post_bill(&node, &peer, trustline, "BILL-3");
    assert_eq!(export(&node, &["--to", &last_date]), closed_rows);
    let next_rows = export(&node, &["--allow-provisional", "--from", &next_date]);
    assert!(next_rows.contains("BILL-3") && next_rows.matches("BILL-").count() == 1, "{next_rows}");
    assert_eq!(read_journal(&node).matches("BILL-").count(), 3);
}

#[test]
fn set_off_that_returns_after_the_export_of_a_stale_trustline_stops_the_next_export() {
    for (index, is_rolled_back) in [(0, false), (0, true), (1, false), (1, true)] {
        // To the API, each entry is four days old when it arrives.
        let mut nodes = create_pair();
        nodes.rotate_left(index);
        let [mut node, mut peer] = nodes;
        node.environment = vec![("LD_PRELOAD", compile_library(&node, "fast_clock.c"))];
        [&mut node, &mut peer].into_iter().for_each(TestNode::start);
        let trustline = open_trustline(&node, &peer);
        node.post_invoice(trustline, "INV-1", "100").unwrap();
        wait_for_agreement(&node, &peer, trustline);
        node.stop(Signal::TERM);
        if is_rolled_back {
            let snapshot = read_files(&node);
            node.start();
            post_bill(&node, &peer, trustline, "BILL-1");
            node.stop(Signal::TERM);
            reset_directory(&node, &snapshot);
        }
        peer.stop(Signal::TERM);
        node.start();
        let count_rows = |node: &TestNode, options: &[&str]| {
            get_stdout(node.build_command(&[&["export", "xero"], options].concat())).matches("BILL-1").count()
        };
        assert_eq!(count_rows(&node, &["--to", &format_day(1), "--allow-stale"]), 0);
        peer.start();
        post_bill(&node, &peer, trustline, "BILL-1");
        let (day, id) = (&*format_day(2), &*trustline.to_string());
        let query = [("layout", "xero"), ("from", day), ("to", day), ("trustline_id", id)];
        assert_eq!(
            get_error(node.client.get::<Value>("/v1/notices/export", &query)),
            (409, "unexported_set_offs".into())
        );
        assert_eq!(count_rows(&node, &["--from", day, "--to", day, "--trustline", id, "--earlier", "include"]), 1);
        let exports = node.run_json(&["exports"]);
        assert_eq!((&exports["items"][0]["number"], &exports["items"][0]["to"]), (&json!(2), &json!(day)));
    }
}

#[test]
fn backdated_set_off_of_a_new_trustline_is_in_the_next_export_after_a_restart() {
    // To the API, each entry is four days old when it arrives.
    let [mut node, mut peer] = create_pair();
    node.environment = vec![("LD_PRELOAD", compile_library(&node, "fast_clock.c"))];
    [&mut node, &mut peer].into_iter().for_each(TestNode::start);
    let periods = [["--to".into(), format_day(2)], ["--from".into(), format_day(3)]];
    let count_rows = |node: &TestNode, [option, date]: &[String; 2]| {
        get_stdout(node.build_command(&["export", "xero", "--allow-provisional", option, date])).matches("SO-").count()
    };
    assert_eq!(count_rows(&node, &periods[0]), 0);
    let trustline = open_trustline(&node, &peer);
    node.post_invoice(trustline, "INV-1", "100").unwrap();
    post_bill(&node, &peer, trustline, "BILL-1");
    node.stop(Signal::TERM);
    node.start();
    wait_for_agreement(&node, &peer, trustline);
    assert_eq!(periods.each_ref().map(|period| count_rows(&node, period)), [0, 2]);
}

#[test]
fn journal_of_an_unfinished_period_is_refused_or_continued_by_the_next() {
    let ([mut node, peer], trustline) = launch_pair();
    let (last_date, next_date) = (format_day(1), format_day(2));
    for (path, query) in [("/v1/journal", ("to", &*last_date)), ("/v1/notices/export", ("layout", "xero"))] {
        assert_eq!(get_error(node.client.get::<Value>(path, &[query])), (409, "not_final".into()));
    }
    node.stop(Signal::KILL);
    node.environment = vec![("LD_PRELOAD", compile_library(&node, "fast_clock.c"))];
    node.start();
    wait_for_agreement(&node, &peer, trustline);
    node.post_invoice(trustline, "INV-1", "10").unwrap();
    wait_for_agreement(&node, &peer, trustline);
    let count_postings = |period: [&str; 2]| {
        get_stdout(node.build_command(&["journal", period[0], period[1]])).matches("10.00 EUR  ; INV-1").count()
    };
    assert_eq!([["--to", &last_date], ["--from", &next_date]].map(count_postings), [1, 0]);
}

#[test]
fn journal_is_refused_while_an_entry_of_its_period_is_in_flight() {
    // To the API, each entry is four days old when it arrives.
    let [mut node, mut peer] = create_pair();
    node.environment = vec![("LD_PRELOAD", compile_library(&node, "fast_clock.c"))];
    [&mut node, &mut peer].into_iter().for_each(TestNode::start);
    let trustline = open_trustline(&node, &peer);
    let (last_date, path) = (format_day(2), format!("/v1/journal?to={}", format_day(2)));
    // A kill of the paused follower leaves the entry in the sequencer's tail.
    peer.send_signal(Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| node.post_invoice(trustline, "INV-1", "10"));
        wait_until("the journal is refused", || start_download(&node, &path).0.starts_with("http/1.0 409"));
        peer.stop(Signal::KILL);
    });
    assert_eq!(get_error(node.client.get::<Value>("/v1/journal", &[("to", &last_date)])), (409, "not_final".into()));
    assert!(!get_stdout(node.build_command(&["journal", "--to", &last_date, "--allow-provisional"])).contains("INV-1"));
    peer.start();
    wait_for_agreement(&node, &peer, trustline);
    assert!(get_stdout(node.build_command(&["journal", "--to", &last_date])).contains("INV-1"));
}

#[test]
fn journal_of_the_day_on_which_a_follower_was_suspended_waits_for_the_sequencer() {
    let [mut sequencer, mut follower] = create_pair();
    let clock_path = follower.data_directory.with_extension("clock");
    follower.environment =
        vec![("LD_PRELOAD", compile_library(&follower, "fast_clock.c")), ("FAST_CLOCK_FILE", clock_path.clone())];
    [&mut sequencer, &mut follower].into_iter().for_each(TestNode::start);
    let trustline = open_trustline(&sequencer, &follower);
    wait_for_agreement(&sequencer, &follower, trustline);
    follower.send_signal(Signal::STOP);
    sequencer.stop(Signal::KILL);
    fs::write(clock_path, "").unwrap();
    follower.send_signal(Signal::CONT);
    wait_until("the connection has ended", || follower.get_status().connected_count == 0);
    let path = format!("/v1/journal?to={}", format_day(2));
    assert!(start_download(&follower, &path).0.starts_with("http/1.0 409"));
    sequencer.start();
    wait_for_agreement(&sequencer, &follower, trustline);
    assert!(start_download(&follower, &path).0.starts_with("http/1.0 200"));
}

#[test]
fn moved_directory_of_an_old_restore_refuses_no_journal() {
    let mut node = TestNode::launch("Mill");
    let backup = write_backup(&node, "backup");
    node.stop(Signal::TERM);
    reset_directory(&node, &[]);
    node.run_json(&["restore", &backup]);
    node.reload_files();
    node.start();
    node.run_json(&["clearing", "on"]);
    node.stop(Signal::TERM);
    // To the API it is four days later, and a copy has given each file that time.
    node.environment = vec![("LD_PRELOAD", compile_library(&node, "fast_clock.c"))];
    let copied_at = std::time::SystemTime::now() + std::time::Duration::from_hours(4 * 24);
    read_files(&node).iter().for_each(|(path, _)| fs::File::open(path).unwrap().set_modified(copied_at).unwrap());
    node.start();
    assert!(start_download(&node, &format!("/v1/journal?to={}", format_day(2))).0.starts_with("http/1.0 200"));
}

#[test]
fn journal_changes_no_later_journal() {
    let ([node, peer], trustline) = launch_pair();
    let read_journal =
        |period: &[&str]| get_stdout(node.build_command(&[&["journal", "--allow-provisional"], period].concat()));
    read_journal(&["--to", &format_day(0)]);
    node.post_invoice(trustline, "INV-1", "10").unwrap();
    wait_for_agreement(&node, &peer, trustline);
    let (today, tomorrow) = (format_day(0), format_day(1));
    assert!(!read_journal(&["--from", &tomorrow, "--to", &tomorrow]).contains("INV-1"));
    assert!(read_journal(&["--to", &today]).contains("INV-1"));
}

#[test]
fn export_after_a_restore_does_not_omit_a_newer_trustline_silently() {
    let [mut node, mut peer] = create_pair();
    [&mut node, &mut peer].into_iter().for_each(TestNode::start);
    let backup_path = node.data_directory.with_extension("backup");
    get_stdout(node.build_command(&["backup", backup_path.to_str().unwrap()]));
    let trustline = open_trustline(&node, &peer);
    node.post_invoice(trustline, "INV-1", "10").unwrap();
    wait_for_agreement(&node, &peer, trustline);
    [&mut node, &mut peer].into_iter().for_each(|node| _ = node.stop(Signal::TERM));
    fs::remove_dir_all(&node.data_directory).unwrap();
    get_stdout(node.build_command(&["restore", backup_path.to_str().unwrap()]));
    node.reload_files();
    node.start();
    let (header, body) = start_download(&node, "/v1/journal");
    let is_confirmed = header.contains("sinbrook-stale-trustline-count: 0\r");
    let has_invoice = std::io::read_to_string(body).unwrap().contains("INV-1");
    assert!(has_invoice || !is_confirmed, "a journal without a warning lacks the invoice");
    let query = [("layout", "xero"), ("to", &*format_day(-2))];
    for (path, query) in [("/v1/journal", &query[1..]), ("/v1/notices/export", &query[..])] {
        assert_eq!(get_error(node.client.get::<Value>(path, query)), (503, "catching_up".into()));
    }

    node.run_json(&["clearing", "on"]);
    node.stop(Signal::TERM);
    node.environment = vec![("LD_PRELOAD", compile_library(&node, "fast_clock.c"))];
    [&mut node, &mut peer].into_iter().for_each(TestNode::start);
    wait_for_agreement(&node, &peer, trustline);
    let (header, body) = start_download(&node, &format!("/v1/journal?to={}", format_day(2)));
    assert!(header.contains("sinbrook-stale-trustline-count: 0\r"), "{header}");
    assert!(std::io::read_to_string(body).unwrap().contains("INV-1"));
}

#[test]
fn trustline_that_the_backup_has_closed_is_stale_after_the_restore() {
    let (([mut node, mut peer], _), mut holder) = (launch_pair(), TestNode::launch("Farm"));
    let other_trustline = open_trustline(&node, &holder);
    node.run_json(&["close", &peer.config.name]);
    let backup_path = node.data_directory.with_extension("backup");
    get_stdout(node.build_command(&["backup", backup_path.to_str().unwrap()]));
    peer.stop(Signal::TERM);
    store_record(&node);
    node.stop(Signal::TERM);
    node.start();
    wait_for_agreement(&node, &holder, other_trustline);
    let is_complete = || start_download(&node, "/v1/journal").0.contains("sinbrook-stale-trustline-count: 0\r");
    wait_until("the holder has confirmed the disk", is_complete);

    [&mut node, &mut holder].into_iter().for_each(|node| _ = node.stop(Signal::TERM));
    fs::remove_dir_all(&node.data_directory).unwrap();
    get_stdout(node.build_command(&["restore", backup_path.to_str().unwrap()]));
    node.reload_files();
    node.start();
    assert_eq!(get_error(node.client.get::<Value>("/v1/journal", &[])), (503, "catching_up".into()));
    assert_eq!(node.run_json(&["invoices"])["stale_trustline_count"], 2);
    assert!(start_download(&node, "/v1/journal?allow_stale=true").0.contains("sinbrook-stale-trustline-count: 2\r"));
}

#[test]
fn first_answer_from_damaged_books_is_right() {
    let ([mut node, peer], trustline) = launch_pair();
    // The books must exceed their WAL, so that the first invoices are in the main file.
    post_batches(&node, trustline, 12);
    wait_for_agreement(&node, &peer, trustline);
    node.run_json(&["invoices"]);
    node.post_invoice(trustline, "last", "1").unwrap();
    wait_for_agreement(&node, &peer, trustline);
    let expected_lines = get_stdout(node.build_command(&["journal"])).lines().count();
    node.stop(Signal::TERM);
    let path = node.data_directory.join("ledger.sqlite-books");
    let (mut bytes, number) = (fs::read(&path).unwrap(), format!("0-{:0190}", 500));
    let offsets = Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(number.as_bytes())));
    assert!(!offsets.is_empty());
    offsets.into_iter().for_each(|offset| bytes[offset] = b'x');
    fs::write(path, bytes).unwrap();
    node.start();
    wait_for_agreement(&node, &peer, trustline);
    let journal = get_stdout(node.build_command(&["journal"]));
    assert_eq!((journal.contains(&number), journal.lines().count()), (true, expected_lines));
}

#[test]
fn unread_download_has_its_length_and_holds_no_snapshot() {
    let ([node, peer], trustline) = launch_pair();
    // The statement must exceed the socket buffers.
    post_batches(&node, trustline, 12);
    wait_for_agreement(&node, &peer, trustline);
    let (header, mut body) = start_download(&node, &format!("/v1/statements/counterparty?trustline_id={trustline}"));
    let descriptors = fs::read_dir(format!("/proc/{}/fd", node.get_pid().as_raw_nonzero())).unwrap();
    let paths = descriptors.filter_map(|descriptor| fs::read_link(descriptor.ok()?.path()).ok());
    let unnamed_paths = Vec::from_iter(paths.filter(|path| path.to_string_lossy().ends_with("(deleted)")));
    assert!(matches!(&unnamed_paths[..], [path] if path.starts_with(&node.data_directory)), "{unnamed_paths:?}");
    let byte_count = body.read_to_end(&mut Vec::new()).unwrap();
    assert!(header.contains(&format!("content-length: {byte_count}\r")), "{header}");
}

#[test]
fn large_export_writes_no_file_outside_the_data_directory() {
    let ([mut node, peer], trustline) = launch_pair();
    let (directory, faults) = (tempfile::tempdir().unwrap(), DiskFaults::install(&mut node));
    node.environment.extend(["SQLITE_TMPDIR", "TMPDIR"].map(|name| (name, directory.path().into())));
    node.stop(Signal::TERM);
    node.start();
    // The journal must exceed the memory of SQLite's sorter.
    post_batches(&node, trustline, 12);
    wait_for_agreement(&node, &peer, trustline);
    let read_header = || start_download(&node, "/v1/journal").0;
    let (header, is_injected) = faults.inject_fault("full", 0, directory.path().to_str().unwrap(), read_header);
    assert!(!is_injected && header.starts_with("http/1.0 200"), "{header}");
}

#[test]
fn failed_write_of_an_export_and_failed_sync_of_the_feed_are_errors() {
    // The path of an unnamed file ends with "(deleted)". Once the books are up to date, only the feed touches their WAL.
    for (path, pattern) in [("/v1/journal", "(deleted)"), ("/v1/changes", "books-wal")] {
        let ([mut node, peer], trustline) = launch_pair();
        let faults = DiskFaults::install(&mut node);
        node.stop(Signal::TERM);
        node.start();
        wait_for_agreement(&node, &peer, trustline);
        node.run_json(&["invoices"]);
        let (header, is_injected) = faults.inject_fault("full", 0, pattern, || start_download(&node, path).0);
        assert!(is_injected && header.starts_with("http/1.0 500"), "{path}: {header}");
    }
}

#[test]
fn write_off_says_that_bilateral_set_offs_continue() {
    let ([node, peer], _) = launch_pair();
    for argument in ["--help", &peer.config.name] {
        let text = get_stdout(node.build_command(&["write-off", argument]));
        assert!(text.contains("still set off bilaterally") && !text.contains("new set-off"), "{text}");
    }
}
