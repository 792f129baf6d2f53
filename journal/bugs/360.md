# A part of a deduction that the bank booked a day later was booked again

- **Status:** fixed.
- **Found by:** the model test of payments and imports.
- **Symptom:** An export had deducted two payments of 130 of its own day. A statement with booking dates showed them a day later,
  and both were booked.
- **Cause:** After the import, only a row of about the whole deduction was doubted.
- **Fix:** For 5 days any amount is doubted, except the open amount if that exceeds the deduction.
- **Test:** `books_no_part_of_a_deduction_that_the_bank_has_booked_a_day_after_the_import`.
- **Cost:** A question for an instalment in those days.
