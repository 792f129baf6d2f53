# 13907: A cash discount hides the payment of an opening invoice

- **Status:** fixed, unless the hidden reductions reach all payments without a number, and none of those has the invoice's amount to itself.
- **Found by:** a tester, which is a model.
- **Symptom:** With `bank`, the invoice is skipped without a question, and the balance is 1,500 for a true 2,000.
- **Cause:** The fix of [12801](12801.md) deducted the discount, which the log lacks, from the payments without a number.
- **Fix:** The row is refused if an unexplained credit has its amount, or if the rows leave any money unexplained and all such credits reach its amount.
- **Cost:** More rows are refused. How many was not measured.
- **Test:** `checks/finds/books/cash_discount_hides_payment_of_opening_invoice.py`. Also its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
