//! The parties and the documents that a transaction names among many.

use sinbrook_protocol::{Amount, LinkId};

use super::*;

#[test]
fn lists_each_peer_and_invoice_that_fits() {
    let (counterparty, reference) = ("SONNENSCHEIN BACKWAREN FILI".into(), "Invoice 417".into());
    let transaction = BankTransaction { counterparty, reference, ..BankTransaction::default() };
    let (mut payers, mut numbers) = (PayerIndex::default(), NumberIndex::new([&transaction].into_iter()));
    for link in (0..30).map(LinkId) {
        payers.add_trustline(link, &format!("Sonnenschein Backwaren Filiale {}", link.0), None);
        let (kind, number) = (NumberKind::Receivable, "417".into());
        numbers.add_document(KnownNumber { link, kind, number, amount: Amount(1), is_open: true });
    }
    assert_eq!(payers.find_payer(&transaction).links.len(), 30);
    assert_eq!(numbers.find_invoices(&transaction, NumberKind::Receivable, None).len(), 30);
}

#[test]
fn doubts_a_peer_that_pays_for_another_firm() {
    let mut payers = PayerIndex::default();
    payers.add_trustline(LinkId(0), "Corner Bakery", None);
    for (counterparty, is_certain) in [("Harbour Cafe", false), ("Corner Bakery", true), ("", true)] {
        let (counterparty, other_names) = (counterparty.into(), vec!["Corner Bakery".into()]);
        let payer = payers.find_payer(&BankTransaction { counterparty, other_names, ..BankTransaction::default() });
        assert_eq!((payer.get_link().is_some(), payer.links), (is_certain, vec![LinkId(0)]));
    }
}
