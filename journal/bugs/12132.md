# 12132: No run pays a supplier behind a round trip of 5 s

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Each run releases its announcement.
- **Cause:** It waited for a fixed number of rounds.
- **Fix:** It waits up to 25 s for a connected supplier, so a paused one delays a run until its connection ends.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/run_never_pays_supplier_behind_slow_link.py`.
