# 7653: A run could pay later than the ledger waits for its money

- **Status:** fixed.
- **Symptom:** `execution_date` could be 30 days ahead. A true posted day then lowered the announcement before the money was sent, as in [7654](7654.md).
- **Cause:** The ledger takes the fifth day after an announcement to have its money, and an announcement has no execution date.
- **Fix:** The date is at most 3 days ahead. A longer one needs an announcement that carries its date.
- **Test:** `refuses_an_execution_date_after_which_the_money_arrives_too_late`.
