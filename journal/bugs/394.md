# 394: A deposit is given to the first of two equal reductions

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200644).
- **Symptom:** A deposit of 200 is recorded before its invoice. An export has two new invoices, each reduced by 200. The other one
  is posted in full, so its own payment looks new, and recording it leaves the debt 200 too low.
- **Cause:** `explain_reductions` in `books/src/import/compare/credits.rs` gives the credit to the first equal reduction. It asks
  about rivals only among paid invoices, and the recorded payment has lost the invoice number of its row. This is from reading the
  code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `gives_a_deposit_to_its_own_invoice_among_two_equal_reductions`, expected to fail.
- **Cost:** None.
