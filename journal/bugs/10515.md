# 10515: A corrected due date does not move the window

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** An invoice that the latest export shows as overdue is set off.
- **Cause:** No entry could change an invoice's dates.
- **Fix:** Imports plan a `correction`.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/corrected_due_date_keeps_window_open.py`, `correction_moves_the_window_and_the_day_that_closes_an_invoice`.
