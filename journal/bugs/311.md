# One payment in two statements was booked twice

- **Status:** fixed.
- **Found by:** The test of public file shapes and the independent test of the clients (models).
- **Symptom:** Its text, date, id, reference or account was spelled differently, one file split its batch, or one file had it
  twice under one reference.
- **Cause:** In one format, any difference counted as proof of two transfers.
- **Fix:** Only listed combinations of identifiers prove that, and an equal balance overrules them. Anything else with the
  amount within 5 days is open. A camt transaction keeps the references of both its entry and itself, and the sums of a day are
  compared. The rows' keys did not change, so stored rows are still found.
- **Test:** In `tests/node/transfers`: `doubts::row_that_a_later_file_prints_differently_is_not_booked_again`,
  `doubts::batch_that_one_file_splits_is_booked_once_in_either_order`,
  `doubts::second_row_of_a_file_with_the_same_bank_reference_is_open`, which failed with 0.3.0.
- **Cost:** Equal instalments for one invoice within 5 days, in separate files without a reference or a balance, are a question.
