# 11308: A supplier's new account can be rejected unseen

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** An approval of the shown account rejects the one that was stated meanwhile.
- **Cause:** The request did not say what the owner had seen.
- **Fix:** The page and the command line send the `revision`, and another one is refused. "Enter" shows the stated account, and is empty after a change.
- **Cost:** Not measured.
- **Test:** `owner_rejects_only_the_statement_that_it_has_seen`, `payment-runs.test.js`.
