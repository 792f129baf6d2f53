# 10532: A repaid return shows as paid twice

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The owner is told to refund it.
- **Cause:** The second payment named the closed invoice, and did not pay the return.
- **Fix:** The excess of a named payment pays returns first.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/repaid_return_shows_as_paid_twice.py`, `returned_payment_passes_the_limit_and_its_repeat_pays_it`.
