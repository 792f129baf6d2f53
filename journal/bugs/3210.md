# 3210: Another payer's credit that precedes its invoice is listed without its return

- **Status:** fixed.
- **Found by:** an independent test of 182bec2 by a model.
- **Symptom:** A statement has a credit of 500 from a payer without a trustline and an unmarked debit that returns it. After its
  invoice is posted, only the credit is listed. Recording it asks nothing, and 500 of debt is lost.
- **Cause:** The fix of 3207 stored only the credit.
- **Fix:** Each debit to another party is stored too. When an invoice arrives, the credits that name it and the debits of their
  payers pass through the attribution and the pairing of an import. The debits have their own trustline id in the store, so no
  import reads them. Storing only those of a known payer lost, because the file of the debit may come first.
- **Test:** `credit_that_precedes_its_invoice_is_listed_with_its_return`, which failed before.
- **Cost:** `transfers.sqlite` has one more row for each debit to another party. The time was not measured. Debits that earlier
  builds have skipped are stored only if their file is imported again.
