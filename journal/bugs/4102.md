# 4102: After a restore, a deducted credit note is issued again before the catch-up

- **Status:** fixed by a question.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seed 903093).
- **Symptom:** An export posts an invoice of 400 net of a credit note of 130. An earlier backup is restored, and that credit note is issued without a file
  while the peer is away. After the catch-up the debt is 140 instead of 270.
- **Cause:** `check_credit_notes` compares a credit note only with the deductions of the local log. Only payments were questioned after a restore.
- **Fix:** `api/transfers/imported.rs`. Until a restored trustline has caught up, a new credit note gets 409 `needs_confirmation`, unless it names an invoice
  that the node or its batch has.
- **Test:** `asks_about_a_credit_note_whose_deduction_a_restored_disk_lacks`, which failed before.
  `asks_about_a_credit_note_after_a_restore_only_if_it_names_no_known_invoice` has the ordinary cases.
- **Cost:** That question. A credit note on a trustline that has not caught up reads `transfers.sqlite`.
