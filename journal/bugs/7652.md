# 7652: The debtor's payables stop bounding an invoice after a later payment

- **Status:** fixed by the rules of ledger version 10.
- **Symptom:** The payables show 150 of an invoice of 200, because 50 were paid by hand. A run pays 150, and the supplier books only those. The next run paid the 50 again, and a set-off can still take them.
- **Cause:** Only set-offs lower `ItemLimits::payable`. A payment does not, because it may be the one that the list already has.
- **Fix:** Version 9 lowered `payable` by each ended report, which missed a debit that names no invoice. From version 10 on, [each later decrease of the source](../amount-matching.md) lowers it too.
- **Test:** `payables_bound_an_invoice_after_any_decrease_that_they_may_lack`, `part_that_the_payables_show_as_paid_is_not_set_off_after_a_later_payment`, and the rows with `payables` of `pays_only_what_nothing_else_pays`.
