# 449: A paid flag without a paid amount hid a part payment

- **Status:** fixed, for the receipts that the file has.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** A Sage file has `Paid` but no `Amount Paid`, splits of 600 (Y) and 400 (N), and a receipt of 700 (Y). 400 was
  set off, and 300 was owed. An invoice with only unpaid splits was posted in full.
- **Cause:** The flag of a split does not show a part payment, and an allocated receipt was skipped.
- **Fix:** Paid and open splits add up only in a file that has paid amounts. What the receipts have allocated beyond the
  paid invoices is unapplied, if only a flag shows an earlier invoice as open. A dry run without a node warns of it.
- **Test:** `refuses_paid_and_open_splits_without_paid_amounts`, `holds_a_part_payment_that_only_an_allocated_receipt_shows`,
  `notices_a_part_payment_that_only_an_allocated_receipt_shows`.
- **Cost:** Such splits need a decision. So does a receipt that has paid an invoice from before the file, unless the node has its payment.
