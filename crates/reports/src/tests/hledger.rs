//! The journal, as hledger reads it.

use std::process::Command;

use super::journal::{list_expected_balances, write_example_journal};

/// Runs hledger on `main_journal`, which can include `journal` as `sinbrook.journal`.
fn run_hledger(main_journal: &str, journal: &str, arguments: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("sinbrook.journal"), journal).unwrap();
    std::fs::write(directory.path().join("main.journal"), main_journal).unwrap();
    let mut command = Command::new("hledger");
    let output = command.current_dir(&directory).args(["-f", "main.journal"]).args(arguments.split(' ')).output();
    let output = output.expect("this test needs hledger on the PATH");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn hledger_accepts_the_journal_and_computes_the_same_balances() {
    let (network, journal) = write_example_journal();
    let run_hledger = |arguments| run_hledger("commodity 1000.00 EUR\ninclude sinbrook.journal\n", &journal, arguments);
    run_hledger("check --strict ordereddates");
    let balances = run_hledger("balance --begin 2027-01-01 --no-total --format %(account)=%(total)");
    let mut balances: Vec<_> = balances.lines().collect();
    balances.sort();
    assert_eq!(balances, list_expected_balances(&network));
    assert_eq!(run_hledger("print --end 2027-01-02 desc:^Invoices.to").matches("2027-01-01").count(), 1);
}

#[test]
fn hledger_keeps_the_decimal_comma_of_an_including_journal() {
    let main_journal =
        "commodity 1.000,00 EUR\ninclude sinbrook.journal\n\n2027-01-09 Rent\n  rent  1.500 EUR\n  cash\n";
    let arguments = "balance rent sales --no-total --format %(account)=%(total)";
    let balances = run_hledger(main_journal, &write_example_journal().1, arguments);
    assert_eq!(balances, "income:sales=-335,00 EUR\nrent=1.500,00 EUR\n");
}
