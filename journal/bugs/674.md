# 674: An import on an old ledger misses a credit note that has preceded its invoice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is what remains of bug 2408.
- **Found by:** the review of the fix of bug 2408 (a model).
- **Symptom:** An import refuses a credit note of 100 because its invoice is not posted. An older ledger is put back without `sinbrook restore`, and a day book
  with the invoice of 500 is imported while the peer is away. All 500 is clearable. Another import of the credit note lowers the debt.
- **Cause:** Only the peer has the note, and nothing marks the trustline as restored, so the import is not refused.
- **Fix:** The refusal of bug 2408 does not reach it. Before the catch-up this node looks like any restarted one with an absent peer, so each such import
  would need a refusal, or a note and a review. Neither was built, because both change ordinary work.
- **Test:** `holds_an_earlier_credit_note_whose_note_a_restored_disk_has_lacked`, expected to fail.
- **Cost:** None.
