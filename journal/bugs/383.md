# 383: An overpayment after an unexported set-off is held on another invoice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is a regression that holds owed debt.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** 300 of an invoice is set off and booked by hand, and the customer pays all of it. The program applies the 300 to
  another invoice than the node, and the import holds that one.
- **Cause:** Without an export or `--set-offs-booked`, the program is taken to lack the set-off, and thus the overpayment.
- **Fix:** None, by argument. A program that lacks the set-off and has a further payment of 300 for that invoice writes the same file.
  Exporting the set-off, or `--set-offs-booked`, tells them apart.
- **Test:** `holds_nothing_for_an_overpayment_after_a_set_off_that_the_program_lacks` is expected to fail.
- **Cost:** None, as nothing has changed. The overpayment's amount is not set off until the set-off is exported.
