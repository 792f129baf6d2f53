# 9504: An announcement whose transfer is exported puts a set-off on account

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** the check of the promises on real nodes. The test is a constructed case of that description.
- **Symptom:** With `books`, the debtor announces 300 of an invoice of 400, and a lift cancels the other 100 and a second invoice. An export with the transfer precedes the cut-off. The set-off then leaves those 100 open, and puts 100 on account. The balance is right.
- **Cause:** The announcement counts in full until the fifth day after it is posted, so it holds the remainder that has backed the lift. `apply_lift` pays no held part.
- **Fix:** A set-off pays last the announced parts whose money the source has.
- **Cost:** Not measured.
- **Test:** `set_off_pays_the_rest_of_an_invoice_whose_announced_part_is_exported`.
