# 11509: Two equal credits of one day in separate files are booked once

- **Status:** fixed for rows with bank references.
- **Found by:** a review by a model of the stated limits.
- **Symptom:** The second was skipped as known.
- **Cause:** Bank references were not compared, because two formats print different ones.
- **Fix:** In the format of the posted files, a row with a bank reference that the log lacks is a question. Rows without references still look alike.
- **Cost:** Not measured.
- **Test:** `asks_about_rows_that_only_their_amount_or_bank_reference_identifies`.
