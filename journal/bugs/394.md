# 394: A deposit is given to the first of two equal reductions

- **Status:** fixed by a question.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200644).
- **Symptom:** A deposit of 200 is recorded before its invoice. An export has two new invoices, each reduced by 200. The other one
  is posted in full, so its own payment looks new, and recording it leaves the debt 200 too low.
- **Cause:** `explain_reductions` in `books/src/import/compare/credits.rs` gave the credit to the first equal reduction, and
  looked for rivals only among paid invoices.
- **Fix:** Both rows are `unclear` if each may have the credit (`compare/attribution.rs`). The same holds between a new invoice
  and the difference of a known one.
- **Test:** `gives_a_deposit_to_its_own_invoice_among_two_equal_reductions`, which failed before, and
  `gives_credit_to_a_new_invoice_only_if_no_other_one_fits`.
- **Cost:** Those questions.
