# 11301: The page reports a hold for debt that stays set off

- **Status:** fixed by reporting it. No command undoes a lift ([ledger version 11](../ledger-version-11.md)). It was not run in a browser.
- **Found by:** a tester, which is a model.
- **Symptom:** As in [10906](10906.md).
- **Cause:** The same.
- **Fix:** The same.
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/dispute_holds_debt_that_stays_set_off.py`.
