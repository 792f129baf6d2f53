# 13905: A list without totals deducts a payment without a number twice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With `bank`, the balance is 2,200 for a true 2,600.
- **Cause:** The fix of [12808](12808.md) booked such a credit up to the sum of the other invoices.
- **Fix:** That fix is undone.
- **Cost:** [12808](12808.md) is open again.
- **Test:** `checks/finds/books/list_without_totals_deducts_unnamed_payment_twice.py`.
