# 12003: `finalize` on a log that has not caught up does nothing

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** It answers `saved`, and a lift later takes the amount back.
- **Cause:** The service read the provisional amount from the old disk.
- **Fix:** It submits the document unless the log is complete.
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/finalize_on_a_stale_log_does_nothing.py`.
