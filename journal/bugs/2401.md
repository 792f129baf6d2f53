# 2401: A credit note that equals the deduction stays held after a set-off of its invoice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. It is a regression of the fix of [379](379.md), which stays, because that bug set off debt that was not owed.
- **Found by:** a model that tested the fix of 379 on real nodes.
- **Symptom:** An invoice of 1,000 is posted as 800, and its credit note of 200 is imported next and held. 300 is set off and 500 is paid.
  200 of later invoices stayed held until `--release`.
- **Cause:** Only payments and credit notes counted as the full payment, and no export counted once the invoice was closed.
- **Fix:** The hold also ends when a payment that names the invoice has exactly the remainder after its set-offs, unless these equal
  the credit note. It also ends when a later export shows all that was posted as open, because it lacks the set-offs.
- **Still open:** The invoice is closed by set-offs alone, or by a payment that names no invoice or has another amount, and later exports
  omit it or show it as paid. The hold then needs `--release`. If the invoice was set off in full, the inputs are the same as for a credit
  note that is further credit, which the customer can still claim. To end that hold would be a guess toward a set-off.
- **Test:** `ends_the_hold_of_a_credit_note_that_equals_the_deduction_although_its_invoice_was_set_off`, which failed before, and
  `keeps_the_hold_of_a_credit_note_that_a_set_off_may_have_collected`. Expected to fail:
  `ends_the_hold_of_a_deducted_credit_note_whose_invoice_was_set_off_in_full`.
- **Cost:** One more query in each import for each credit note that is held in this way.
