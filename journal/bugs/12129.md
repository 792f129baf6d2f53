# 12129: With `bank`, a list without totals deducts a part payment twice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The balance was 200.00 for a true 600.00.
- **Cause:** `post_invoice` took the open amount for the total.
- **Fix:** Such a row is refused if the statements cover its date, and that is before today.
- **Cost:** A list with only open amounts needs `--columns total=…`.
- **Test:** A scenario of `import/tests/scenarios.txt`, and checks/finds/payrun/list_without_totals_deducts_a_payment_twice.py.
