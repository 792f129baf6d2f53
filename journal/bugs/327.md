# A second payment was taken for the one that an import had deducted

**Status:** fixed.

**Found by:** the independent test of the fixes of payments and imports, by a model.

**Symptom:** An e-invoice of 1,000 with 500 prepaid was imported 30 days after its issue. The other 500, paid in between, was
`already_saved` and then set off. An old CSV export did the same.

**Cause:** The fix of [301](301.md) took any equal row that was over 5 days older than the import for the deduction.

**Fix:** A row is skipped only on proof, and is otherwise held and asked about ([deducted-money.md](../deducted-money.md)). The first
fix asked only if the open amount was a multiple of the row, and still lost the second 400 of 1,000.

**Test:** `skips_no_second_payment_of_an_irregular_amount_that_an_old_export_lacks`, which was expected to fail before,
`skips_an_equal_instalment_only_if_it_precedes_its_invoice`, `skips_the_deducted_row_if_the_other_payments_leave_no_debt` and
`skips_no_row_because_a_set_off_has_left_no_debt`. Three tests asserted the guess in their setup, and now answer the question.

**Cost:** One question for the deducted payment of an invoice that stays partly open.
