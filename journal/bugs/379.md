# An earlier credit note that only equals a deduction was skipped

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. It is still skipped if it comes in one request with its invoice's first import. That is how an export
  and its e-invoices are ordinarily imported, and a hold there would follow each such credit note.
- **Found by:** a model, while it fixed [327](327.md).
- **Symptom:** An invoice of 1,000 is imported as 600 after a payment of 400. A credit note of 400 for it, which is dated before
  the import and which the export lacked, was skipped. 600 was clearable instead of 200.
- **Cause:** An equal amount and an earlier date counted as proof that the deduction is that credit note.
- **Fix:** The ordinary case does not always have the same inputs. An export that lists an invoice of a later date was made after the
  credit note, and one program writes both. So the import notes the latest date of the customer's rows, and skips the credit note if that
  is later. Otherwise its amount is held without a question. The first export that is later and shows no further reduction ends the hold,
  and so does any import after the full payment. If the export shows less, the owner issues the credit note.
- **Test:** `holds_an_earlier_credit_note_that_only_equals_the_deduction`, which failed before,
  `holds_a_credit_note_that_equals_the_deduction_only_until_an_export_is_later_than_it` and
  `ends_the_hold_of_a_credit_note_that_equals_the_deduction_after_a_release_or_the_full_payment`. Two tests asserted the guess, and now
  assert the hold and its end. Expected to fail: `holds_a_credit_note_that_only_equals_the_deduction_of_the_export_beside_it`.
- **Cost:** One more entry for an import that deducts something from an invoice before its latest one. The hold lasts until the next
  export, and the import that issues it exits with 1. A credit note that is dated back before an export still counts as deducted.
  After a set-off the hold can last until `--release`: see [2401](2401.md).
