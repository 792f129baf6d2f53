# 10109: A credit note ends a pending payment with its number

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The paid debt is set off.
- **Cause:** The search for the recorded credit ignored its kind.
- **Fix:** It compares the kinds.
- **Cost:** Not measured.
- **Test:** `checks/finds/core/credit_note_ends_a_pending_payment_with_its_number.py`, `credit_note_ends_no_pending_payment`.
