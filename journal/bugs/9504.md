# 9504: An announcement whose transfer is exported puts a set-off on account

- **Status:** open.
- **Found by:** the check of the promises on real nodes. The test is a constructed case of that description.
- **Symptom:** With `books`, the debtor announces 300 of an invoice of 400, and a lift cancels the other 100 and a second invoice. An export with the transfer precedes the cut-off. The set-off then leaves those 100 open, and puts 100 on account. The balance is right.
- **Cause:** The announcement counts in full until the fifth day after it is posted, so it holds the remainder that has backed the lift. `apply_lift` pays no held part.
- **Not fixed:** Paying such a remainder changes the result of existing entries, so it needs a new ledger version.
- **Test:** `set_off_pays_the_rest_of_an_invoice_whose_announced_part_is_exported` is expected to fail.
