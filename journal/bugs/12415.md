# 12415: Notifications beside statements show a false gap

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** The later days were not booked.
- **Cause:** A notification with a stated period was compared like a statement.
- **Fix:** Only a camt.053 states a period that must be continued.
- **Cost:** Not measured.
- **Test:** `finds_a_missing_statement_or_entry`, and checks/finds/books/notifications_beside_statements_show_a_gap.py.
