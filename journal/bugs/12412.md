# 12412: A second debit of one day is reported again

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** 200.00 counted as paid instead of 150.00.
- **Cause:** Only the first row of a prefix was compared with the other prefixes.
- **Fix:** `plan_debit` looks each row up under both forms of its number.
- **Cost:** Not measured.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/books/upgrade_reports_debit_of_one_day_again.py.
