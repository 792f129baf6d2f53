# Two rows became duplicates of each other

- **Status:** fixed.
- **Found by:** The independent test of the clients and the review of the code (models).
- **Symptom:** `duplicate` on both lost the money.
- **Cause:** A row was compared with its own duplicate, and a missing target meant a dismissal.
- **Fix:** That comparison is skipped. Each pairing is verified before and after every change, and follows a merge or ends.
- **Test:** In `tests/node/transfers`: `conservation::two_views_of_an_open_credit_do_not_become_duplicates_of_each_other`,
  `conservation::one_payment_or_row_is_no_duplicate_of_two_rows_of_a_file`, which failed with 0.3.0.
- **Cost:** None.
