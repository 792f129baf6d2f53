# 7652: The debtor's payables stop bounding an invoice after a later payment

- **Status:** fixed for payment runs, open for set-offs.
- **Symptom:** The payables show 150 of an invoice of 200, because 50 were paid by hand. A run pays 150, and the supplier books only those. The next run paid the 50 again, and a set-off can still take them.
- **Cause:** Only set-offs lower `ItemLimits::payable`. A payment does not, because it may be the one that the list already has.
- **Fix:** The planner lowers the bound by the debtor's announcements and debits that the list may lack, as far as the supplier has booked anything. The ledger should do that when such a report ends, which needs new entry rules, and then replaces `LaterDecreases`.
- **Test:** `pays_only_what_nothing_else_pays`, the rows with `payables`. Expected to fail: `part_that_the_payables_show_as_paid_is_not_set_off_after_a_later_payment`.
