# 395: A paid invoice is posted because unrelated credit equals it

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 86, 200348, 200591, 201551, 201824).
- **Symptom:** An export lists a paid invoice that was never posted. The node has credit of the same amount for another invoice,
  which a set-off or other money had closed. The paid invoice is posted, and the customer owes it again.
- **Cause:** `explain_reductions` in `books/src/import/compare/credits.rs` takes an equal amount as proof
  (`may_be_paid_by_credit`). `remove_overtaken_payments` exempts only payments whose own invoices have set-offs: no credit notes,
  refunds, or excess that has moved on. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `posts_no_paid_invoice_that_equals_a_credit_note_on_a_set_off_invoice`,
  `posts_no_credited_invoice_that_equals_the_credit_note_of_another_one`,
  `posts_no_paid_invoice_that_equals_the_excess_after_a_set_off`, expected to fail.
- **Cost:** None.
