//! Books a credit note that names several invoices. A document names only one, so each further invoice takes its own.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Date, Document, DocumentBody, DocumentKind, Rejection};

use super::draft::AccountDraft;

fn format_prefix(number: &str) -> String {
    format!("{number} (part for ")
}

/// Returns the sum of the further documents of the credit note `number`.
pub(super) fn sum_credit_parts(draft: &mut AccountDraft, number: &str) -> Amount {
    let (side, kind) = (draft.account.side, DocumentKind::CreditNote);
    let numbers = draft.list_prefixed_numbers(side, kind, &format_prefix(number));
    numbers.iter().filter_map(|(number, _)| draft.find_document(side, kind, number)?.document.get_amount()).sum()
}

/// Plans a credit note of `amount` that pays `invoices` in order, each up to its limit, and returns the index of the document with its own
/// `number`. That is the last one, so an import that was killed before it books only the rest.
pub(super) fn add_credit_note(
    draft: &mut AccountDraft,
    number: &str,
    amount: Amount,
    issue_date: Option<Date>,
    invoices: &[(String, Amount)],
) -> Result<usize, Rejection> {
    let build_document = |number: String, amount, invoice: Option<&String>| Document {
        number,
        body: DocumentBody::CreditNote { amount, invoice: invoice.cloned(), issue_date },
    };
    let (mut rest, mut last_invoice) =
        (amount - sum_credit_parts(draft, number), invoices.first().map(|(invoice, _)| invoice));
    for (invoice, limit) in invoices.iter().filter(|(_, limit)| invoices.len() > 1 || *limit < Amount::MAX) {
        let Some(item) = draft.find_open_invoice(draft.account.side, invoice) else { continue };
        let part_amount = item.remainder.min(*limit);
        last_invoice = Some(invoice).filter(|_| *limit >= rest);
        if part_amount >= rest {
            break;
        }
        let part = build_document(format!("{}{invoice} only)", format_prefix(number)), part_amount, Some(invoice));
        // The last document has what the ledger refuses as a part.
        rest -= draft.add_document(part).map_or(Amount::ZERO, |_| part_amount);
    }
    match draft.add_document(build_document(number.into(), rest, last_invoice)) {
        // It exceeds what credit notes have left of the invoice, so it credits the account.
        Err(Rejection::Invalid(_)) => draft.add_document(build_document(number.into(), rest, None)),
        result => result,
    }
}
