# Batch items apply out of order

**Status:** partly fixed (see the cost)

**Found by:** core, clients (models)

**Symptom:** With `raise_limit`, refused items were issued again after the rest, one by one. A number that a refused item had used
got `conflict`. After a reset, a rejected item was saved behind a later one.

**Cause:** The API retried outside the outbox's order. The outbox had one place for each number. A rejection that a reset lost
left no trace.

**Fix:** The replica raises the limit just before the document that needs it. A second content for a pending number waits for the
first one's result. When a follower finds its own proposal during a catch-up, it derives the lost rejections from the state before
that entry.

**Test:** node `answers::raised_limit_keeps_the_order_of_a_batch_and_covers_concurrent_requests`, simulation
`answers::number_of_a_refused_batch_item_is_free_for_the_next`, `batch_keeps_its_order_whichever_step_is_interrupted`. All failed
before the fix.
`lost_rejection_stays_one_although_the_peer_has_made_room_before_the_next_document` shows the rest, and is expected to fail.

**Cost:** A follower waits one round trip before a credit that may need a higher limit. If the peer's entries have made a rejected
item valid just before the next one, it is still saved after that one.

**Why the rest stays:** The follower cannot tell a lost refusal from a lost answer to wait, after which the item may follow in the same log.
Refusing it could then list a saved document as refused, which is worse than its late position.
