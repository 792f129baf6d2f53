# 212: A returned payment escaped the import's hold

- **Status:** fixed. A return that 0.3.0 booked is linked by the next import, if an earlier payment has its amount.
- **Found by:** the independent test of the page, by a model.
- **Symptom:** After `returned`, an export that showed the invoice as void held nothing, and a new payment did not find the
  `return ...` invoice.
- **Cause:** Nothing linked the restoring invoice to the invoices that the payment had paid.
- **Fix:** A note has that link ([import-notes.md](../import-notes.md)). For a return of 0.3.0 an import derives it from the only
  earlier payment of that amount, or the only one whose invoice is open again. If several fit, the return is held.
- **Test:** `compares_a_row_with_the_debt_that_a_return_restored`, `holds_and_pays_restored_debt_by_the_number_of_its_invoice`,
  and `holds_a_voided_invoice_whose_payment_an_earlier_release_has_returned`, which was expected to fail before.
- **Cost:** One more entry for each invoice of a returned payment.
