# `close` is answered `saved` and never applies

**Status:** fixed

**Found by:** core (a model)

**Symptom:** After a forced withdrawal of `reopen`, `close` and a lowered limit had no effect, and the withdrawn changes then
appeared in the log.

**Cause:** `build_change` trusted the log of a trustline that had once caught up, although the peer could have the withdrawn
documents.

**Fix:** "No effect", and the answer to a repeated hold, need `is_log_complete`, which a forced withdrawal ends until the next
catch-up.

**Test:** node `answers::change_after_a_forced_withdrawal_is_issued_although_the_log_has_its_terms`. It failed before the fix.

**Cost:** Such a request is `queued`, and adds an entry.
