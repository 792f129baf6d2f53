# 10713: A KSeF invoice with terms in words has no due date

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A run paid it 39 days early.
- **Cause:** `TerminOpis` was not read.
- **Fix:** Days, weeks and months count from the issue date.
- **Cost:** None.
- **Test:** `outside/ksef_relative_due_date` in checks/finds.
