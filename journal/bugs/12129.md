# 12129: With `bank`, a list without totals deducts a part payment twice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The balance was 200.00 for a true 600.00.
- **Cause:** `post_invoice` took the open amount for the total.
- **Fix:** The bank import asks about such a payment. Refusing each such row was the first fix, and caused [12808](12808.md).
- **Cost:** See there.
- **Test:** A scenario of `import/tests/scenarios.txt`, and checks/finds/payrun/list_without_totals_deducts_a_payment_twice.py.
