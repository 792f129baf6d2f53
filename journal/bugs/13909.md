# 13909: With `bank`, a prepaid final invoice after two deposit invoices becomes debt

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** The balance is 1,000 for a true 0. The invoice is excluded, so it is not set off.
- **Cause:** Before the statements of its day, `has_own_payment` looks only for one earlier invoice with the same total.
- **Not fixed:** Refusing each prepaid invoice until those statements passed the script, but refused an ordinary one too, in the scenario of bug 2181. Comparing sums of invoices would be another guess. Importing the statements first avoids it.
- **Test:** `checks/finds/books/final_invoice_after_two_deposits_becomes_debt.py` is expected to fail.
