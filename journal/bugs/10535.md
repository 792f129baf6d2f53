# 10535: A pending credit without a number protects nothing beside an overdue invoice

- **Status:** fixed for a credit with the amount of one clearable invoice.
- **Found by:** a tester, which is a model.
- **Symptom:** With `books`, 2,500 overdue and 1,000 in the window, a reported credit of 1,000 leaves 1,000 clearable. The next export shows them as paid twice.
- **Cause:** `sum_clearable` charges the credit to the account as a whole.
- **Fix:** With `books`, the pending credit names that invoice. Deducting each credit from the clearable invoices would stop clearing after each payment of an overdue one.
- **Cost:** It reads the open invoices once for a statement with such a credit.
- **Test:** `checks/finds/books/unnamed_pending_credit_absorbed_by_overdue_invoice.py`.
