# 12107: The date of an opening balance hides a missing statement

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The day was posted, and 1,000.00 that it had paid were set off.
- **Cause:** `find_period_start` took the balance's day as covered, although the stated period began after it.
- **Fix:** Beside a stated period, a balance covers only the days after its own.
- **Cost:** Not measured.
- **Test:** `starts_a_stated_period_after_the_day_of_an_earlier_opening_balance`, and checks/finds/payrun/opening_balance_date_hides_missing_day.py.
