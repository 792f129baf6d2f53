# 11415: An announced debit stays deducted twice

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The rest of a partly paid invoice is in no set-off and no run.
- **Cause:** Only the debtor's approval ended the bound of its ended reports.
- **Fix:** Its list of payables that has those reports ends it too.
- **Cost:** Not measured.
- **Test:** `list_of_payables_ends_the_double_deduction_of_an_announced_debit`.
