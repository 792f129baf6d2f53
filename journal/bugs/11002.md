# 11002: Payments after the last invoice keep small loops waiting

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** One firm of 150 confirms a payment every 20 s. Under 10% is cancelled after 600 s.
- **Cause:** `Estimator::record_document` counts any change of a clearable amount as trade, which renews the hold.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/clearing/payments_keep_small_loops_waiting.py` is expected to fail. It is not in CI.
