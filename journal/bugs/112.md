# Batch items apply out of order

**Status:** fixed

**Found by:** core, clients (models)

**Symptom:** With `raise_limit`, refused items were issued again after the rest, one by one. A number that a refused item had used
got `conflict`. After a reset, a rejected item was saved behind a later one.

**Cause:** The API retried outside the outbox's order. The outbox had one place for each number. A rejection that a reset lost
left no trace.

**Fix:** The replica raises the limit just before the document that needs it. A second content for a pending number waits for the
first one's result. When a follower finds its own proposal during a catch-up, it derives the lost rejections from the state before
that entry. An invoice that fits in that state is refused if it exceeded the limit before one of the peer's entries since the previous
proposal. The follower cannot tell that refusal from an answer to wait, after which the invoice may follow in the same log. So it applies
the refusal only once it has the whole log, and that lacks the invoice.

**Test:** node `answers::raised_limit_keeps_the_order_of_a_batch_and_covers_concurrent_requests`, simulation
`answers::number_of_a_refused_batch_item_is_free_for_the_next`, `batch_keeps_its_order_whichever_step_is_interrupted`. All failed
before the fix.
`lost_rejection_stays_one_although_the_peer_has_made_room_before_the_next_document` failed before the last rule.

**Cost:** A follower waits one round trip before a credit that may need a higher limit. A catch-up copies the state for each entry while two
documents are pending. The earlier states are those of one batch of 128 entries, and the refusal is in memory until the catch-up ends. Beyond
that, and for other kinds than invoices, a rejected item for which the peer has made room is still saved after the next one (read, not tried).
