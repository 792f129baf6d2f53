# 3207: Another payer's credit is forgotten if it precedes its invoice

- **Status:** fixed, for the newest 10,000 such credits of the last 180 days.
- **Found by:** an independent test of 9b7804b by a model.
- **Symptom:** The statement is imported first, as documented. A credit from a payer without a trustline names an invoice that the
  node lacks, and is skipped. That invoice is then posted and set off.
- **Cause:** No credit without a trustline was stored.
- **Fix:** Such a credit is stored if its text has a number. A new invoice with that number enters the outbox with a hold, on any
  trustline, and the next review lists the credit or releases the hold. To tell the owner to import the statement again lost: the
  invoice can be set off in its own entry.
- **Test:** `credit_of_another_payer_holds_the_invoice_that_follows_it`, which failed before, and
  `credit_of_another_payer_keeps_no_hold_of_an_invoice_that_it_does_not_name`.
- **Cost:** `transfers.sqlite` also has the rows of other payers that contain a number. The newest 10,000 of the last 180 days are
  kept in memory, and are read at each start and after each statement that has one. The time was not measured.
