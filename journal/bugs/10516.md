# 10516: With `bank`, an early payer keeps its window

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** After 9,000 of 10,000 were paid 25 days early, the other 1,000 are set off.
- **Cause:** Only `apply_receivables` counts early decreases.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/books/early_payer_keeps_window_with_bank.py` is expected to fail.
