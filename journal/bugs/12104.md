# 12104: Two customers with different legal forms share one trustline

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 6,000 were set off for a debt of 1,000.
- **Cause:** Each name was compared only with the peer's, which had no legal form.
- **Fix:** Names that differ from each other are ambiguous. An account code that is one of them makes the others strangers.
- **Cost:** None. Without a code, two such names in separate imports still match.
- **Test:** `payrun/two_customers_share_one_trustline` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
