# 140: A credit that was proposed again undid a later limit

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** The follower had queued a credit note with `raise_limit` and then a limit of zero. The limit ended raised.
- **Cause:** Since the fix of [129](129.md), the change of the limit passed the credit note when that was proposed again.
- **Fix:** A change of the accepted limit waits for the answers to earlier credits.
- **Test:** `credit_that_is_proposed_again_does_not_undo_a_later_limit`, which failed before.
- **Cost:** One round trip for such a change.
