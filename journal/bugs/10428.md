# 10428: A directory that is set up again imports an older export

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** That export lacked the set-offs that were booked by hand.
- **Cause:** The time of an existing `booked` stood for that of the set-up.
- **Fix:** The settings keep the day of a set-up with `--exports-are-booked`, and only later exports count.
- **Cost:** Not measured.
- **Test:** `payrun/directory_imports_export_from_before_setup`.
