# An unnamed payment proved that a later row was the deducted one

- **Status:** fixed. The fix of [327](327.md) had caused it.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** An invoice of 1,000 was imported as 600, which an unnamed payment for another invoice then paid. A new row of 400 for
  it was skipped, and paid debt was set off.
- **Cause:** The proof that the other payments leave no debt counted every credit that the ledger had applied to the invoice.
- **Fix:** It counts only the credits that name the invoice. So does the test of whether a paid invoice has room for a second row.
- **Test:** `proves_no_deduction_by_a_payment_that_does_not_name_its_invoice`.
- **Cost:** Such a row needs a decision.
