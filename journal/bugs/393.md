# 393: Credit that lies on a closed invoice is deducted again from a new one

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200578, 201998).
- **Symptom:** A payment of 500 is recorded before its invoice, and lowers two others. An export shows one of those as paid by
  other money, and the payment's own invoice as reduced by 630. That one is posted net of the 500. The same happens with a credit
  note that lies on a void invoice.
- **Cause:** `locate_credit` in `books/src/import/compare/credits.rs` counts such credit only up to an invoice's `surplus`, which
  is zero if the file shows it as closed. `add_deposits` covers only a payment that equals the whole reduction. This is from
  reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `counts_a_recorded_payment_once_that_lies_on_a_paid_invoice`, `counts_a_credit_note_once_that_lies_on_a_void_invoice`,
  expected to fail.
- **Cost:** None.
