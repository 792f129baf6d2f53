# 11416: An interrupted run is finished days after its execution date

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Its money would arrive after the five days of its announcements.
- **Cause:** No date was checked.
- **Fix:** After 3 days it stays incomplete, and the attention list names `cancel-payment`.
- **Cost:** Not measured.
- **Test:** None. It was not run.
