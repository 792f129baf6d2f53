//! Rows that are a known document, or may be another firm's.

use super::*;

#[test]
fn recognizes_a_number_without_its_prefix_whatever_was_saved_since() {
    let mut mill = Mill::with_invoices("Bakery,INV-417,500");
    let export = build_export(&["417,500,500", "418,70,70", "X-9,5,5"]);
    assert_eq!(mill.import_file(&export, ""), ["INV-417 already_saved", "418 new", "X-9 new"]);
    assert_eq!(mill.import_file(&export, ""), ["INV-417 already_saved", "418 already_saved", "X-9 already_saved"]);
    assert_eq!(mill.import_file(&build_export(&["INV-418,70,70"]), ""), ["418 already_saved"]);
}

#[test]
fn recognizes_a_queued_or_partly_paid_invoice_without_its_prefix() {
    let mut mill = Mill::new();
    mill.import_file("Customer,Number,Date,Total,Amount Due\nBakery,INV-1,2026-12-01,1000,600", "");
    mill.view.queued_documents.insert(LinkId(0), vec![Document { number: "INV-2".into(), body: build_invoice(50, 0) }]);
    assert_eq!(mill.import_file(&build_export(&["1,1000,500", "2,50,50"]), ""), ["INV-1 held 100.00", "INV-2 queued"]);
    let text = "Customer,Number,Date,Open Balance\nBakery,1,2026-12-01,300";
    assert_eq!(mill.import_file(text, ""), ["1 ambiguous_number", "INV-1 held 300.00"]);
}

#[test]
fn refuses_an_invoice_that_is_queued_for_another_customer() {
    let mut mill = Mill::new();
    mill.view.queued_documents.insert(LinkId(1), vec![Document { number: "1".into(), body: build_invoice(40, 0) }]);
    mill.account_codes = [(mill.network.get_trustline_id(1), "K-1".into())].into();
    let (_, plan) = mill.plan_files(&["counterparty,number,amount\nK-1,1,40"], "");
    assert_eq!(plan[0], "1 saved_elsewhere");
}

#[test]
fn gives_no_documents_to_a_peer_that_has_taken_their_name() {
    let text = "counterparty,number,amount\nCorner Shop,2,100\nCorner Shop,C-1,-400";
    let mut mill = Mill::with_invoices("Bakery,1,500");
    mill.network.rename_firm(1, 0, "Corner Shop");
    assert_eq!(mill.import_file(text, ""), ["2 ambiguous_counterparty", "C-1 ambiguous_counterparty"]);
    // The files use the new name for a document of that trustline.
    assert_eq!(mill.import_file(&format!("{text}\nCorner Shop,1,500"), ""), ["2 new", "C-1 new", "1 already_saved"]);
}

#[test]
fn gives_no_documents_to_a_later_peer_whose_name_lacks_only_the_legal_form() {
    let mut mill = Mill::new();
    mill.network = crate::report::tests::fixture::Network::new(&["Mill", "Bakery Ltd", "Bakery"]);
    let text = "counterparty,number,amount\nBakery,1,100\nBakery Ltd,2,50";
    assert_eq!(mill.import_file(text, ""), ["1 ambiguous_counterparty", "2 new"]);
}

#[test]
fn gives_no_row_with_another_account_code_to_a_trustline_of_its_name() {
    let header = "Customer No,Customer,Invoice No,Amount";
    let mut mill = Mill::new();
    let text = format!("{header}\nB-1,Bakery,1,100\nB-2,Bakery Ltd,2,900");
    assert_eq!(mill.import_file(&text, ""), ["1 ambiguous_counterparty", "2 ambiguous_counterparty"]);
    mill.account_codes = [(mill.network.get_trustline_id(1), "B-1".into())].into();
    assert_eq!(mill.import_file(&text, ""), ["1 new", "2 ambiguous_counterparty"]);
    assert_eq!(
        mill.import_file(&format!("{header}\nB-2,Bakery,2,900\nD-1,Deli,3,5"), ""),
        ["2 ambiguous_counterparty", "3 new"]
    );
}

#[test]
fn reports_a_lower_total_that_no_hold_covers_as_a_conflict() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,900");
    mill.issue_document("P-1", build_payment(500, &["1"], None));
    mill.issue_document("C-1", build_credit_note(300, None));
    assert_eq!(mill.import_file(&build_export(&["C-1,-30,-30", "1,400,400"]), ""), ["C-1 conflict", "1 conflict"]);
}

#[test]
fn separates_a_reused_number_from_an_undated_invoice_by_its_booking_date() {
    let mut mill = Mill::with_invoices("Bakery,1,500");
    let build_file = |amount, date| format!("counterparty,number,amount,date\nBakery,1,{amount},{date}");
    assert_eq!(mill.import_file(&build_file(500, "2026-12-20"), ""), ["1 already_saved"]);
    assert_eq!(mill.import_file(&build_file(500, "2028-01-04"), ""), ["1 ambiguous_number"]);
    for expected in ["1 (2028) new", "1 (2028) already_saved"] {
        assert_eq!(mill.import_file(&build_file(400, "2028-01-04"), ""), [expected]);
    }
}

#[test]
fn posts_an_invoice_once_that_one_of_two_files_lists_without_its_prefix() {
    let files =
        ["INV-417", "417"].map(|number| format!("counterparty,number,amount,date\nBakery,{number},500,2026-12-04"));
    let mut mill = Mill::new();
    for _ in 0..2 {
        assert_eq!(mill.import_files(&[&files[0], &files[1]], "")[1], "417 ambiguous_number");
        assert_eq!(mill.get_debts(), (500, 500));
    }
}

#[test]
fn releases_the_hold_of_an_invoice_that_is_listed_without_its_prefix() {
    let mut mill = Mill::with_invoices("Bakery,INV-417,500");
    mill.import_file(&build_export(&["417,500,0"]), "");
    mill.import_file(&build_export(&["417,500,500"]), "release=true");
    assert_eq!(mill.get_debts(), (500, 500));
}

#[test]
fn gives_no_row_with_the_name_of_another_peer_to_the_trustline_of_its_account_code() {
    let header = "Customer No,Customer,Invoice No,Amount";
    let mut mill = Mill::with_invoices("Deli,9,70");
    mill.account_codes = [(mill.network.get_trustline_id(2), "10000".into())].into();
    for name in ["Bakery", "BAKERY Ltd", "Bakery:Extension"] {
        assert_eq!(mill.import_file(&format!("{header}\n10000,{name},1,100"), ""), ["1 ambiguous_counterparty"]);
    }
    let text = UBL_INVOICE.replace("Corner Bakery", "Mill").replace("Café Nord", "Bakery").replace("NORD01", "10000");
    assert_eq!(mill.import_file(&text, ""), ["2027 / 17 ambiguous_counterparty"]);
    // The file has that peer under another code.
    let text = format!("{header}\n10000,Adatum,1,100\n20000,Deli,2,50");
    assert_eq!(mill.import_file(&text, ""), ["1 ambiguous_counterparty", "2 ambiguous_counterparty"]);
    assert_eq!(mill.import_file(&format!("{header}\n10000,Deli,1,10\n10000,D. Eli,2,5"), ""), ["1 new", "2 new"]);
    let text = format!("{header}\n10000,Bakery,3,100\n10000,Bakery,9,70");
    assert_eq!(mill.import_file(&text, ""), ["3 new", "9 already_saved"]);
}

#[test]
fn prefers_an_account_code_to_a_name_that_another_peer_has_chosen() {
    let text = "Customer No,Customer,Invoice No,Amount\n10000,Corner Shop,1,100";
    let mut mill = Mill::new();
    mill.account_codes = [(mill.network.get_trustline_id(2), "10000".into())].into();
    mill.network.rename_firm(1, 0, "Corner Shop");
    assert_eq!(mill.import_file(text, ""), ["1 new"]);
    mill.account_codes = [(mill.network.get_trustline_id(2), "Deli".into())].into();
    mill.network.rename_firm(1, 0, "Deli");
    assert_eq!(mill.import_file("Customer No,Customer,Invoice No,Amount\n7,Deli,2,5", ""), ["2 new"]);
}
