# 449: A paid flag without a paid amount hides a part payment

- **Status:** partly fixed. The regression of the fix of 442 is undone. An invoice with only unpaid splits is still posted in
  full, as in all releases.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** A Sage file has `Paid` but no `Amount Paid`, splits of 600 (Y) and 400 (N), and a receipt of 700 (Y). 400 was
  set off, and 300 was owed.
- **Cause:** The flag of a split does not show a part payment, and an allocated receipt is skipped.
- **Fix:** Paid and open splits add up only in a file that has paid amounts. Comparing the allocated receipts with the paid
  invoices was not built: a receipt may have paid an invoice from before the file's period.
- **Test:** `refuses_paid_and_open_splits_without_paid_amounts`. Expected to fail:
  `notices_a_part_payment_that_only_an_allocated_receipt_shows`.
- **Cost:** Such splits need a decision again.
