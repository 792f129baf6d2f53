//! Free text that does or does not stop an invoice.

use super::*;

const UBL_INVOICE: &str = include_str!("../fixtures/ubl-invoice.xml");
const CII_INVOICE: &str = include_str!("../fixtures/cii-invoice.xml");

/// Returns whether the e-invoice with `note` and with the prepaid amount `prepaid` is posted.
fn is_posted(note: &str, prepaid: &str) -> bool {
    let text = UBL_INVOICE.replace(">100.00<", &format!(">{prepaid}<"));
    let text = text.replacen("<cac:LegalM", &format!("<cbc:Note>{note}</cbc:Note><cac:LegalM"), 1);
    !list_file(text, "").unwrap().items.is_empty()
}

/// Returns the notes of `corpus`, also in capitals, whose invoice is posted although `is_owed` is false, or the reverse.
fn list_misread_notes(corpus: &str, is_owed: bool) -> Vec<String> {
    let notes = corpus.lines().skip(1).flat_map(|note| [note.into(), note.to_uppercase()]);
    notes.filter(|note: &String| is_posted(note, "0") != is_owed).collect()
}

#[test]
fn refuses_an_e_invoice_whose_note_says_that_it_is_not_owed() {
    assert_eq!(list_misread_notes(include_str!("../fixtures/notes-not-owed.txt"), false), [""; 0]);
}

#[test]
fn posts_an_e_invoice_with_general_terms() {
    assert_eq!(list_misread_notes(include_str!("../fixtures/notes-owed.txt"), true), [""; 0]);
}

#[test]
fn lets_no_general_term_hide_a_statement_beside_it() {
    for term in include_str!("../fixtures/notes-owed.txt").lines().skip(1) {
        for statement in ["Paid by card", "Assigned to River Finance", "Betrag wird abgebucht"] {
            for note in [format!("{term}. {statement}"), format!("{statement}. {term}"), format!("{term}\n{statement}")]
            {
                assert!(!is_posted(&note, "0"), "{note}");
            }
        }
    }
}

#[test]
fn takes_the_prepaid_amount_for_a_payment_that_a_note_mentions() {
    for note in ["Deposit of 100.00 received", "100.00 paid by card", "Bereits bezahlt: 100,00 EUR"] {
        assert!(is_posted(note, "100"), "{note}");
    }
    for note in ["Paid in full", "Do not pay", "The balance will be collected by direct debit"] {
        assert!(!is_posted(note, "100"), "{note}");
    }
}

#[test]
fn refuses_an_e_invoice_with_the_subject_code_of_an_assignment() {
    assert_eq!([is_posted("#ACC#Katso ehdot", "100"), is_posted("#AAI#Katso ehdot", "100")], [false, true]);
    let note = "<ram:IncludedNote><ram:Content>Katso ehdot</ram:Content><ram:SubjectCode>ACC</ram:SubjectCode>\
                </ram:IncludedNote><ram:IssueDateTime>";
    assert_refusal(&CII_INVOICE.replacen("<ram:IssueDateTime>", note, 1), "it may be assigned");
}

#[test]
fn refuses_an_e_invoice_that_names_a_card_under_another_means_of_payment() {
    let means = "<cac:PaymentMeans><cbc:PaymentMeansCode>1</cbc:PaymentMeansCode><cac:CardAccount>\
                 <cbc:PrimaryAccountNumberID>4242</cbc:PrimaryAccountNumberID></cac:CardAccount></cac:PaymentMeans><cac:LegalM";
    assert_refusal(&UBL_INVOICE.replacen("<cac:LegalM", means, 1), "\"card\" is no bank transfer");
}

#[test]
fn refuses_an_e_invoice_that_lists_more_advance_payments_than_it_deducts() {
    let build_invoice = |amounts: [u32; 2]| {
        let payments = amounts.map(|amount| {
            format!("<cac:PrepaidPayment><cbc:PaidAmount>{amount}</cbc:PaidAmount></cac:PrepaidPayment>")
        });
        UBL_INVOICE.replacen("<cac:LegalM", &format!("{}<cac:LegalM", payments.concat()), 1)
    };
    assert_eq!(list_file(build_invoice([60, 40]), "").unwrap().items.len(), 1);
    assert_refusal(&build_invoice([60, 41]), "advance payments of 101");
}

#[test]
fn reads_the_note_of_a_row_by_the_same_rules() {
    let count_items =
        |note| list_file(format!("Customer,Number,Amount,Memo\nNord,7,5,\"{note}\""), "").unwrap().items.len();
    for note in [
        "Paid, do not chase",
        "Assigned to River Finance, not payable to us",
        "Fee for March paid",
        "Not to be paid",
        "Paid? check with Ann",
        "duplicate?",
        "considered bad debt",
        "deemed void",
        "ensure direct debit is taken",
        "Info: Lastschrift auf Wunsch",
    ] {
        assert_eq!(count_items(note), 0, "{note}");
    }
    for note in
        ["No direct debit", "To be paid by Friday", "Pay by credit card or transfer", "Payee changed", "RIBA stage 3"]
    {
        assert_eq!(count_items(note), 1, "{note}");
    }
}

#[test]
fn lets_no_offer_or_condition_hide_a_collection() {
    let qualifiers =
        ["We would", "If you wish", "You can also see", "Ask us why", "On request", "Please ensure", "No:"];
    for qualifier in qualifiers {
        for statement in ["your direct debit", "the amount is debited", "pay by direct debit on 15 January"] {
            for note in [format!("{qualifier} {statement}"), format!("{statement} {qualifier}?")] {
                assert!(!is_posted(&note, "0"), "{note}");
            }
        }
    }
}

#[test]
fn takes_a_heading_with_the_name_of_a_customer_for_no_remark() {
    let rows = "Autopay Systems Ltd,,\nAutopay Systems Ltd,7,5\nNord,,\nNord,8,5\n";
    for (heading, expected_count) in [("", 2), ("Direct debit,,\n", 0)] {
        let file = list_file(format!("Customer,Number,Amount\n{heading}{rows}"), "").unwrap();
        assert_eq!(file.items.len(), expected_count, "{heading}");
    }
}

#[test]
fn reads_a_wrapped_sentence_as_one() {
    assert!(is_posted("Goods remain ours until\n    the invoice has been paid", "0"));
}

/// No list of phrases has every wording.
#[test]
#[should_panic(expected = "bug 439")]
fn refuses_an_e_invoice_whose_note_only_implies_a_payment() {
    let notes = list_misread_notes(include_str!("../fixtures/notes-not-owed-but-posted.txt"), false);
    assert!(notes.is_empty(), "bug 439: {notes:?} do not stop it");
}

#[test]
#[should_panic(expected = "bug 447")]
fn posts_an_e_invoice_whose_terms_have_the_words_of_a_statement() {
    let notes = list_misread_notes(include_str!("../fixtures/notes-owed-but-refused.txt"), true);
    assert!(notes.is_empty(), "bug 447: {notes:?} stop it");
}
