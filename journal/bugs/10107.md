# 10107: The peer's announcement or `finalize` passes a queued hold

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** A final set-off pays the held invoice.
- **Cause:** A queued hold preceded only reservations and `set_off` entries.
- **Fix:** The message `HoldQueued` makes the other end's announcements and `finalize` wait.
- **Cost:** Not measured.
- **Test:** `checks/finds/core/early_finalization_passes_a_queued_hold.py`, `announcement_and_finalization_follow_a_queued_hold_of_the_peer`.
