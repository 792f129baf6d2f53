# 10707: A payment on behalf of another firm lowers the debt of its payer

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** `UltmtDbtr` named a stranger, and the credit was booked to `Dbtr`.
- **Cause:** `find_payer` took a match of any further name as certain.
- **Fix:** A further name is certain only if the first is empty or that of a bank.
- **Cost:** Not measured.
- **Test:** `doubts_a_peer_that_pays_for_another_firm`, and checks/finds/outside/camt_ultimate_debtor.py.
