# 10104: A payment behind a queued export vanishes

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** It was dated within that export, dropped as covered, and its invoice was set off.
- **Cause:** `get_source` ignored queued statements.
- **Fix:** It counts their source and day.
- **Cost:** Not measured.
- **Test:** checks/finds/core/payment_behind_a_queued_export_vanishes.py.
