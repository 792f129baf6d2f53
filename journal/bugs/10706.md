# 10706: A day is posted although the running balance shows a missing row

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The balance rose from 910.00 to 1,390.00 on a debit of 20.00, and the paid 500.00 were set off.
- **Cause:** The balances only decided the signs.
- **Fix:** A balance that no order of the rows explains is a gap.
- **Cost:** An export of only the credits posts no day while it has its balance column.
- **Test:** `finds_a_discontinuity_of_a_running_balance`, and checks/finds/outside/csv_balance_discontinuity.py.
