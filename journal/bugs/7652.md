# 7652: The debtor's payables stop bounding an invoice after a later payment

- **Status:** fixed by the rules of ledger version 9. Open for set-offs after a debit that the ledger does not assign to the invoice, and for reports that ended under earlier rules.
- **Symptom:** The payables show 150 of an invoice of 200, because 50 were paid by hand. A run pays 150, and the supplier books only those. The next run paid the 50 again, and a set-off can still take them.
- **Cause:** Only set-offs lower `ItemLimits::payable`. A payment does not, because it may be the one that the list already has.
- **Fix:** A report that ends lowers `payable`, unless the last list is late enough to have it. `Queue::Reported` keeps the amount, because a list that lacks it may arrive later. The planner's `LaterDecreases` stays for the open cases, less what the ledger has subtracted.
- **Test:** `part_that_the_payables_show_as_paid_is_not_set_off_after_a_later_payment`, and the rows with `payables` of `pays_only_what_nothing_else_pays`. Expected to fail: `payables_bound_an_invoice_after_a_debit_that_names_none`.
