# 13914: A list without totals follows its booked payment, which counts twice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With `bank`, the balance is 2,200 for a true 2,600.
- **Cause:** The fix of [12808](12808.md) assumed that each invoice without a row is paid.
- **Fix:** That fix is undone.
- **Cost:** [12808](12808.md) is open again.
- **Test:** `checks/finds/books/list_without_totals_follows_its_booked_payment.py`.
