# A credit that held over 100 invoices paid others with its rest

- **Status:** fixed. It was what remained of [370](370.md).
- **Found by:** a model, while it fixed that bug.
- **Symptom:** An unnamed credit held 101 invoices of 10. Its payment paid 100 of them, and 10 of a later invoice. The balance was
  right, but the last held invoice stayed open and could be set off in place of that later debt. A credit that named over 100 did the same.
- **Cause:** A payment lists at most 100 invoices, and the ledger skips held ones that it does not list.
- **Fix:** Such a credit is recorded by several payments in one request, each a part of its transfer. The first has the request's
  number, and the others the numbers that follow from the row. A repeat of the request may have the whole amount.
- **Test:** `pays_all_invoices_of_a_credit_that_holds_more_than_a_payment_can_list`, which failed before, and
  `divides_the_payment_of_many_invoices_and_accepts_its_repeat_and_its_row`.
- **Cost:** One entry for each 100 invoices. A payment that confirms an announcement, is in another currency or shares its row with
  another trustline is not divided.
