# 384: A credit note that was refused before an upgrade is held twice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It holds owed debt.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** A repeat of the file after the upgrade from commit 36c208b doubles the hold, until the credit note is issued.
- **Cause:** The earlier hold has no note that says what it is for.
- **Fix:** None, by argument. The earlier hold may as well be an export's difference of the same amount, which is other money.
- **Test:** `holds_no_refused_credit_note_again_that_an_earlier_version_has_held` is expected to fail.
- **Cost:** None, as nothing has changed. The credit note's amount is held a second time until it is issued.
