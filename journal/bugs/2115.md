# 2115: `--release` does not end the hold of a receipt on the return of an unapplied payment

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. The balance is right.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seed 801577).
- **Symptom:** A payment that has paid no invoice is returned, and a day book has a receipt for an invoice that is never posted. That receipt holds the
  invoice `return …`, so the payment does not cancel it. An import with only `--release` keeps the hold.
- **Cause:** `hold_doubts` ends a hold only if the files show its invoice, or the one that this restores. This one restores none, and the only row
  of the export is refused.
- **Fix:** Not tried. A return of release 0.3.0 also has no original invoice, and a receipt may have paid that one.
- **Test:** `releases_a_receipt_from_the_return_of_an_unapplied_payment`, expected to fail.
- **Cost:** None.
