# 2408: An import before the catch-up misses a credit note that has preceded its invoice

- **Status:** fixed for `sinbrook restore`. An old ledger that is put back without it is bug 674. 1f908b0 has it too.
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** A credit note of 100 is refused because its invoice is not posted. A backup from before that is restored, and a day book with the invoice of 500 is
  imported while the peer is away. All 500 is set off. Another import of the credit note lowers the debt.
- **Cause:** Only the peer has the note, and the review after the catch-up does not compare the queued invoice with it.
- **Fix:** Between a restore and the catch-up, an import refuses each new open invoice with `catching_up`, as it did a reduced one. Any note of a later import may concern it.
  A comparison in the first review after a restore was rejected: the mark of the restore is cleared before the holds of that review are issued, so a crash would lose them.
- **Test:** `transfers::restores::import_before_the_catch_up_posts_no_invoice_whose_credit_note_the_backup_lacks`, which failed before.
- **Cost:** A restored node imports no invoice for a peer until that peer has connected once. An invoice without a file is still queued.
