# 10535: A pending credit without a number protects nothing beside an overdue invoice

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** With `books`, 2,500 overdue and 1,000 in the window, a reported credit of 1,000 leaves 1,000 clearable. The next export shows them as paid twice.
- **Cause:** `sum_clearable` charges the credit to the account as a whole.
- **Not fixed:** Naming the clearable invoice of the credit's amount was tried and undone. A run took that for the payer's allocation, and paid an overdue bill again ([13900](13900.md)). A fix needs a report that bounds set-offs without directing runs.
- **Test:** `checks/finds/books/unnamed_pending_credit_absorbed_by_overdue_invoice.py` is expected to fail.
