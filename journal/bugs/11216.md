# 11216: The currency changes with an open balance

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** After a failed opening with a USD firm, a EUR firm could start as USD, and showed payables of 0.00 for 1,000.00.
- **Cause:** Any trustline with the new currency allowed the start, also one that this firm had never opened.
- **Fix:** Only a trustline that is open or has a balance counts. Not changed: an invitation from before a change of currency is still answered `accepted`, and opens nothing.
- **Cost:** None.
- **Test:** `checks/finds/clients/currency_changes_with_open_balance.py`.
