# 451: A receipt with an empty paid amount holds debt

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is a regression of the fix of 438, which stays because that bug set off money that was not owed.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** A payment with an empty `Amount Paid`, beside `Paid = No` or in Sage's layout, counts as unapplied although an
  invoice shows that amount as paid. The invoice is refused or held.
- **Cause:** An empty cell may be zero, or mean that the column is only for invoices.
- **Fix:** None. Taking an invoice's equal paid amount as proof would set off a second, equal instalment that is on account.
- **Test:** Expected to fail: `takes_a_receipt_with_an_empty_paid_amount_as_applied_if_an_invoice_shows_it`.
- **Cost:** None.
