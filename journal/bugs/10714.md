# 10714: A FatturaPA invoice with terms in days has no due date

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A run paid it at once.
- **Cause:** `GiorniTerminiPagamento` was not read.
- **Fix:** The days count from the stated date, or else from the issue date.
- **Cost:** None.
- **Test:** `outside/fatturapa_relative_due_date` in checks/finds.
