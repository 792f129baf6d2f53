//! The memory that a statement takes beside earlier ones.

use std::fs;

use rustix::process::Signal;

use super::files::{Transaction, write_csv};
use super::fixture::Mill;

const EARLIER_ROW_COUNT: i64 = 30_000;
/// SQLite's caches take less.
const MAX_GROWTH_KIBIBYTES: u64 = 16 << 10;

fn read_peak_kibibytes(mill: &Mill) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", mill.node.get_pid().as_raw_nonzero())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
#[should_panic(expected = "bug 413")]
fn imports_one_row_without_loading_the_earlier_rows_of_its_days() {
    let mut mill = Mill::launch();
    let debits: Vec<_> = (1..=EARLIER_ROW_COUNT).map(|units| Transaction::new(5, -units, "Bread")).collect();
    debits.chunks(10_000).for_each(|file| assert_eq!(mill.import_file(&write_csv(file)), ""));
    mill.node.stop(Signal::TERM);
    mill.node.start();
    mill.get_debts();
    // This row is too far from the others to be compared with them.
    assert_eq!(mill.import_rows(&[(-200, -7, "Cake")]), "");
    let initial_peak = read_peak_kibibytes(&mill);
    assert_eq!(mill.import_rows(&[(6, -7, "Cake")]), "");
    let growth = read_peak_kibibytes(&mill) - initial_peak;
    assert!(growth < MAX_GROWTH_KIBIBYTES, "bug 413: one row raised the node's peak memory by {growth} KiB");
}
