# 11111: Import time is quadratic for numbers such as `JAN00001`

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 20,000 rows had no answer after 240 s.
- **Cause:** Each number that a spreadsheet may have converted read all open invoices.
- **Fix:** They are read once, and indexed by date and amount.
- **Cost:** None.
- **Test:** `stress/import_time_is_quadratic_in_row_count` in checks/finds.
