# 6206: A restarted last node committed a lift that it had unlocked

- **Status:** fixed.
- **Found by:** seed 63,002,235 of the campaign with failures past the deadlines.
- **Symptom:** Honest nodes committed an unlocked edge, after the initiator had been away for a week.
- **Cause:** A node learned of an unlock only when that trustline synced. The initiator connected first, and its reveal was accepted.
- **Fix:** A start takes the unlock from the stored log.
- **Test:** `restarted_last_node_does_not_commit_a_lift_that_it_has_unlocked`, which failed before.
- **Cost:** None.
