# 10704: A day is posted although a page of its statement is missing

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 1,200.00 were set off, of which page 2 paid 500.00.
- **Cause:** `parse_camt` read neither pages nor balances.
- **Fix:** `list_gaps` compares the pages of all files, and their entries with their balances. Only the days before a gap are posted and proposed ([design](../statement-gaps.md)).
- **Cost:** Not measured.
- **Test:** `finds_a_missing_page`, and checks/finds/outside/camt_missing_page.py.
