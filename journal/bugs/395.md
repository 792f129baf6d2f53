# 395: A paid invoice is posted because unrelated credit equals it

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 86, 200348, 200591, 201551, 201824).
- **Symptom:** An export lists a paid invoice that was never posted. The node has credit of the same amount for another invoice,
  which a set-off or other money had closed. The paid invoice is posted, and the customer owes it again.
- **Cause:** `explain_reductions` in `books/src/import/compare/credits.rs` took an equal amount as proof. Only payments whose own
  invoices had set-offs were exempt: no credit notes, refunds, or excess that had moved on.
- **Fix:** What a file shows as paid of an invoice that the node has as an unexported set-off is deducted from the credit that may
  belong elsewhere (`remove_overtaken_credit`). The rest goes to a new invoice only if no other one fits
  (`compare/attribution.rs`); otherwise the row is `unclear`. The model's exclusion is removed.
- **Test:** `posts_no_paid_invoice_that_equals_a_credit_note_on_a_set_off_invoice`,
  `posts_no_credited_invoice_that_equals_the_credit_note_of_another_one`,
  `posts_no_paid_invoice_that_equals_the_excess_after_a_set_off`, which failed before.
- **Cost:** A question where credit without an invoice fits a new invoice and another one.
