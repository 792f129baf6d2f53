# 12421: A bill with the payment method Manual is never paid

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** The bill counted as zero.
- **Cause:** Payables had the rule of receivables, under which an unknown method is an exclusion.
- **Fix:** In payables, a method with a word for the firm's own order, and none for a collection, is no exclusion.
- **Cost:** An unknown method still counts as zero, with a message, because a run would pay a collected bill twice.
- **Test:** `books/bill_with_method_manual_is_not_payable` in checks/finds, and crates/reconciliation/src/import/tests.
