# 11006: After a rolling restart of an idle network, new small loops wait

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** In 3 of 7 runs, at most 4% is cancelled after 307 s.
- **Cause:** `Period` does not carry `idle_end`, so firms that return later hold small amounts, and the others exclude those links as stalled.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/clearing/restarts_after_idle_batch_hold_small_loops.py` is expected to fail. It is not in CI.
