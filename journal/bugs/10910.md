# 10910: A lift that starts after `finalize` takes the amount back

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** A restore had reserved the amount. It aborts, and a new restore takes it.
- **Cause:** The abort returned the amount as restorable.
- **Fix:** `finalize` makes the reserved amounts due.
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/lift_restores_an_amount_after_finalize.py`, `no_restore_starts_after_finalize`.
