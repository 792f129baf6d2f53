# 12409: A pending row in a running balance is a gap

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** No day was booked.
- **Cause:** `check_running_balance` saw only booked rows.
- **Fix:** A gap must remain with the pending rows too.
- **Cost:** Not measured.
- **Test:** `finds_a_discontinuity_of_a_running_balance`, and checks/finds/books/pending_row_in_running_balance_is_a_gap.py.
