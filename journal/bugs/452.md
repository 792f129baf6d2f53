# 452: A reissued construction invoice stopped

- **Status:** fixed, if the credit note names the invoice. It was a regression of the fix of 410.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** A construction invoice that replaced a fully credited one was `unclear`, and needed `--columns kind=`.
- **Cause:** The note of the earlier invoice stays, and its credit notes were ignored.
- **Fix:** An earlier invoice counts less the saved credit notes that name it, and not at all if one in the same import cancels
  it. Its credited amount in the books was not used, because the ledger applies a credit note that names no invoice to the oldest.
- **Test:** `posts_a_construction_invoice_that_replaces_a_credited_one`, which was expected to fail before,
  `posts_a_construction_invoice_together_with_the_credit_note_of_the_one_that_it_replaces` and
  `lowers_an_earlier_construction_invoice_only_by_the_credit_notes_that_name_it`.
- **Cost:** An import with a construction invoice reads the trustline's credit notes. It still asks if the saved credit note names
  no invoice, as after a set-off of the first one, or if the new invoice refers to an earlier one and deducts nothing.
