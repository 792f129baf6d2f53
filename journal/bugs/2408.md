# 2408: An import before the catch-up misses a credit note that has preceded its invoice

- **Status:** open. 1f908b0 has it too.
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** A credit note of 100 is refused because its invoice is not posted. A backup from before that is restored, and a day book with the invoice of 500 is
  imported while the peer is away. All 500 is set off. Another import of the credit note lowers the debt.
- **Cause:** Only the peer has the note, and the review after the catch-up does not compare the queued invoice with it.
- **Fix:** Not tried. That review runs only for an import that has noted a reduction. Each import of a new invoice before a catch-up would have to cause one.
- **Test:** `holds_an_earlier_credit_note_whose_note_a_restored_disk_has_lacked`, expected to fail.
- **Cost:** None.
