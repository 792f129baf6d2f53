# 393: Credit that lies on a closed invoice is deducted again from a new one

- **Status:** fixed by a question.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200578, 201998).
- **Symptom:** A payment of 500 is recorded before its invoice, and lowers two others. An export shows one of those as paid by
  other money, and the payment's own invoice as reduced by 630. That one is posted net of the 500. The same happens with a credit
  note that lies on a void invoice.
- **Cause:** `locate_credit` in `books/src/import/compare/credits.rs` counts such credit only up to an invoice's `surplus`, which
  is zero if the file shows it as closed. Beyond that, only a payment that equalled the whole reduction stopped a row.
- **Fix:** `compare/attribution.rs` reads all recent credit that lies on an invoice which it does not name. A new invoice is not
  posted net of a reduction that may include one: if the credit fits into it, or if the file shows other money or a cancellation
  where the credit lies. 283 has narrowed this.
- **Test:** `counts_a_recorded_payment_once_that_lies_on_a_paid_invoice`, `counts_a_credit_note_once_that_lies_on_a_void_invoice`,
  which failed before, and `refuses_a_new_invoice_without_a_total_while_credit_lies_on_a_void_one`.
- **Cost:** A question for an invoice that is partly paid at its first import, if its customer has such credit from 90 days before
  its date on.
