# A deducted credit note of the day of the import was issued again

- **Status:** fixed.
- **Found by:** the model test of payments and imports.
- **Symptom:** An export had deducted a payment and a credit note of its own day. The typed credit note was saved without a
  question.
- **Cause:** Only an earlier date was doubted.
- **Fix:** The day of the import counts too.
- **Test:** `asks_about_a_typed_credit_note_that_may_be_deducted`.
- **Cost:** A question on that day.
