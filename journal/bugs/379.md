# An earlier credit note that only equals a deduction is skipped

- **Status:** open.
- **Found by:** a model, while it fixed [327](327.md).
- **Symptom:** An invoice of 1,000 is imported as 600 after a payment of 400. A credit note of 400 for it, which is dated before
  the import and which the export lacked, is skipped. 600 is clearable instead of 200.
- **Cause:** An equal amount and an earlier date count as proof that the deduction is that credit note.
- **Fix:** None was tried. The ordinary case, in which the export has deducted the credit note, has the same inputs, and would
  need a decision each time.
- **Test:** Expected to fail: `holds_an_earlier_credit_note_that_only_equals_the_deduction`.
- **Cost:** None.
