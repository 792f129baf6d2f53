# 285: A deposit that follows a set-off is deducted twice

- **Status:** fixed by a question. It was a regression of the fix for 395.
- **Found by:** the model test of payments and imports, written by a model (seed: 603781).
- **Symptom:** An invoice of 400 is set off, and credited in the accounting program. A payment of 200 for a second invoice is
  recorded before that one. An export shows the first as closed and the second as reduced by 400, and it is posted net of both payments.
- **Cause:** `reconcile_credits` in `books/src/import/compare/credits.rs` took any credit as the money that has closed the first
  invoice, and then doubted only an equal reduction.
- **Fix:** An open row whose reduction can include that credit is `unclear`. Credit that names the set-off invoice raises no doubt.
- **Test:** `refuses_a_new_invoice_whose_larger_reduction_may_include_a_deposit_that_follows_a_set_off`,
  `counts_a_deposit_once_that_follows_the_set_off_of_a_credited_invoice`.
- **Cost:** That question, which was also asked before the fix for 395.
