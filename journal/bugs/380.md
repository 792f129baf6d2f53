# A credit that holds over 100 invoices pays others with its rest

- **Status:** open. It is what remains of [370](370.md).
- **Found by:** a model, while it fixed that bug.
- **Symptom:** An unnamed credit holds 101 invoices of 10. Its payment pays 100 of them, and 10 of a later invoice. The balance is
  right, but the last held invoice stays open and can be set off in place of that later debt.
- **Cause:** A payment lists at most 100 invoices, and the ledger skips held ones that it does not list.
- **Fix:** None was tried. The credit could be recorded by several payments, as the owner can do by giving amounts.
- **Test:** Expected to fail: `pays_all_invoices_of_a_credit_that_holds_more_than_a_payment_can_list`.
- **Cost:** None.
