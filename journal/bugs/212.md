# A returned payment escaped the import's hold

**Status:** fixed; a return that release 0.3.0 has booked has no link.

**Found by:** page (a model).

**Symptom:** After `returned`, an export that showed the invoice as void held nothing. `--complete` held the `return ...` invoice,
and a new payment did not find it.

**Cause:** Nothing linked the restoring invoice to the invoices that the payment had paid.

**Fix:** A note in the log has that link ([import-notes.md](../import-notes.md)). A row is compared with the invoice and its
restored parts together, and a payment or an imported credit note that names the invoice goes to them.

**Test:** `compares_a_row_with_the_debt_that_a_return_restored`, `holds_and_pays_restored_debt_by_the_number_of_its_invoice`. The
reproduction `returned_payment_escapes_import_hold` failed before the fix. Expected to fail:
`holds_a_voided_invoice_whose_payment_an_earlier_release_has_returned`.
`restores_the_debt_of_a_return_in_a_later_file_and_ignores_other_debits` asserted that the new payment stays open, and now asserts
that it is booked.

**Cost:** One more entry for each invoice of a returned payment.
