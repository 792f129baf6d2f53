# 12300: A blocked sequencer's tail keeps a reservation open if the follower restarts

- **Status:** open. It costs time. It is the rest of [10908](10908.md).
- **Found by:** the fix of 10908.
- **Symptom:** The sequencer has a document or a reservation in its tail when the follower blocks its key. The follower restarts before the two connect again. Their open reservations then stay open until it unblocks the key or approves a new one.
- **Cause:** A restarted follower cannot exclude that its disk is old, and that it has had those entries. So it does not let the sequencer drop them.
- **Tried:** Dropping them anyway rewrote shown entries in the campaign; see [blocked keys](../blocked-keys.md). Not tried: storing with the block whether the trustline had caught up when it was made.
- **Test:** `blocked_sequencer_with_a_tail_settles_with_a_follower_that_has_restarted` is expected to fail.
