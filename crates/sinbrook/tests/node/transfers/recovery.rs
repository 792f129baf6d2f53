//! The transfers and the ledger are two stores, of which either may be older.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::files::{Transaction, get_date, write_csv};
use super::fixture::Mill;
use crate::support::wait_until;

const ROWS: [(i64, i64, &str); 3] = [(1, 100, "INV-1041"), (1, 100, "INV-1041"), (2, 300, "thanks")];

#[test]
fn backup_has_the_decisions_and_the_log_has_the_later_payments() {
    let (mut mill, directory) = (Mill::launch(), tempfile::tempdir().unwrap());
    let path = directory.path().join("backup").into_os_string().into_string().unwrap();
    mill.import_rows(&[ROWS[2], (3, 7, "rent")]);
    mill.resolve_transfer(&mill.list_transfers()[1], "dismiss");
    mill.node.run_json(&["backup", &path]);
    assert_eq!(mill.import_rows(&ROWS), "saved saved");
    assert_eq!(mill.type_payment("P-1", json!({"amount": "7"})), "new");

    mill.delete_files("");
    mill.node.run_json(&["restore", &path]);
    mill.node.start();
    assert_eq!(mill.get_debts(), (1493, 1493));
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "possible_duplicate");
    assert_eq!(mill.import_rows(&[&ROWS[..], &[(3, 7, "rent")]].concat()), ["already_saved"; 3].join(" "));
    assert_eq!((mill.get_debts(), mill.list_transfers()), ((1493, 1493), Vec::new()));
}

#[test]
fn transfer_whose_payment_never_reached_the_ledger_is_held_and_listed() {
    let mut mill = Mill::launch();
    mill.bakery.stop(Signal::TERM);
    assert_eq!(mill.import_rows(&ROWS[..2]), "queued queued");
    mill.delete_files("ledger.sqlite");
    mill.node.start();
    mill.bakery.start();
    wait_until("the invoice is held", || mill.get_debts() == (1700, 1500));
    assert_eq!(mill.list_transfers().len(), 2);
    assert_eq!((mill.import_rows(&ROWS[..2]).as_str(), mill.get_debts()), ("saved saved", (1500, 1500)));
}

#[test]
fn credit_is_held_but_not_booked_until_the_trustline_has_caught_up() {
    let mut mill = Mill::launch();
    mill.bakery.stop(Signal::TERM);
    mill.node.stop(Signal::TERM);
    mill.node.start();
    let text = write_csv(&[Transaction::new(1, 100, "INV-1041")]);
    let row = &mill.node.client.post_bytes::<Value>("/v1/bank-statements", &[], text.as_bytes()).unwrap()["items"][0];
    assert_eq!([&row["state"], &row["error"]["code"]], ["refused", "catching_up"]);
    mill.bakery.start();
    assert_eq!(mill.get_debts(), (1700, 1600));
    assert_eq!((mill.import_rows(&ROWS[..1]).as_str(), mill.get_debts()), ("saved", (1600, 1600)));
}

#[test]
fn recognizes_the_payments_that_the_previous_release_booked_from_a_statement() {
    let mill = Mill::launch();
    for suffix in ["", " #2"] {
        let fields =
            json!({"amount": "100", "invoices": ["INV-1041"], "value_date": get_date(2), "decision": "record"});
        mill.type_payment(&format!("bank {} 100.00{suffix}", get_date(2)), fields);
    }
    assert_eq!(mill.import_rows(&[ROWS[0]; 3]), "already_saved already_saved saved");
    assert_eq!(mill.get_debts(), (1400, 1400));
}
