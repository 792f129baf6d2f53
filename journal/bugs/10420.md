# 10420: A loop on another bill keeps an interrupted run incomplete

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** No repeat finishes it before the cut-off.
- **Cause:** The trial released the announcements before it finalized.
- **Fix:** It finalizes first.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/lift_keeps_interrupted_run_incomplete.py`.
