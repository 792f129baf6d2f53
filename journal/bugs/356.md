# 356: A returned row was proven to be the deduction

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 402888, 503549).
- **Symptom:** An invoice of 400 is posted as 200. A statement has two rows of 200 and the return of the first. That row was
  `already_saved` as the deduction, the other one was booked, and `returned` restored debt that was not owed.
- **Cause:** "The other payments leave no debt" summed the credits of one file. It ignored returns, and the open credits of earlier files.
- **Fix:** That proof does not apply to an invoice that an open return, a debit or another open credit may concern.
- **Test:** `skips_no_row_because_returned_payments_leave_no_debt`, `skips_no_row_while_an_earlier_open_one_may_be_the_deduction`.
- **Cost:** Such rows need a decision.
