//! Files in which each split and each receipt shows how much of it is allocated.

use super::*;

/// Returns a Sage audit trail with `rows` of type, reference, net amount, paid flag and paid amount.
fn build_audit_trail(rows: &[&str]) -> String {
    let rows: String = (1..).zip(rows).map(|(number, row)| format!("{number},NORD,25/01/2027,0.00,{row}\n")).collect();
    format!("No,Account,Date,Tax,Type,Ref,Net,Paid,Amount Paid,Nominal\n{rows}")
}

fn list_unapplied_amounts(text: &str) -> Vec<String> {
    let file = parse_file(text.as_bytes(), &parse_query("")).unwrap();
    file.payments.iter().map(|payment| payment.amount.to_string()).collect()
}

#[test]
fn reads_the_unallocated_part_of_a_receipt() {
    let rows = ["SI,1,900,N,100", "SA,BACS,600,N,0.00", "SR,BACS,70,Y,70", "SA,BACS,50,N,30"];
    assert_eq!(list_unapplied_amounts(&build_audit_trail(&rows)), ["600.00", "20.00"]);
    let header = "Type,Customer,Number,Amount,Amount Paid,Fully Paid\nInvoice,Nord,1,900,100,No";
    for (cells, expected) in
        [("-100,0,No", &["100.00"][..]), ("-100,40,", &["60.00"]), ("-100,,", &[]), ("0,100,", &[])]
    {
        assert_eq!(list_unapplied_amounts(&format!("{header}\nPayment,Nord,P-1,{cells}\n")), expected, "{cells}");
    }
}

#[test]
fn adds_the_paid_and_the_open_splits_of_an_invoice() {
    let (paid, open) = ("SI,1,600,Y,600", "SI,1,400,N,50");
    for (rows, expected_total) in [(&[paid, open][..], 1000), (&[open, paid], 1000), (&[paid, paid, open], 1600)] {
        let file = list_file(build_audit_trail(rows), "").unwrap();
        let amounts = Vec::from_iter(file.items.iter().map(|item| (item.amount.0, item.total.unwrap().0)));
        assert_eq!(amounts, [(35_000, expected_total * 100)], "{rows:?}");
    }
    assert!(list_file(build_audit_trail(&[paid, paid]), "").unwrap().items.is_empty());
}

const WITHOUT_PAID_AMOUNTS: &str = "columns=paid_amount=,ignore=Amount Paid";

#[test]
fn refuses_paid_and_open_splits_without_paid_amounts() {
    let (paid, open) = ("SI,1,600,Y,600", "SI,1,400,N,100");
    for rows in [[paid, open], [open, paid]] {
        let file = list_file(build_audit_trail(&rows), WITHOUT_PAID_AMOUNTS).unwrap();
        assert_eq!((file.items.len(), file.refused.len()), (0, 1), "{rows:?}");
    }
}

#[test]
fn notices_a_part_payment_that_only_an_allocated_receipt_shows() {
    let file = list_file(build_audit_trail(&["SI,1,1000,N,700", "SR,1,700,Y,700"]), WITHOUT_PAID_AMOUNTS).unwrap();
    assert!(file.items.is_empty() || !file.warnings.is_empty(), "bug 449: all of the invoice is open");
}
