# 11108: Over 20,000 refusals silence notifications

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** No less urgent item was reported.
- **Cause:** Only the first page of the list was read.
- **Fix:** All pages are read.
- **Cost:** The stored keys grow with the list. Not measured.
- **Test:** checks/finds/stress/refusals_hide_notifications.py.
