# 129: A follower completed a document without the sequencer's outbox

- **Status:** fixed.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** Both firms queued a document in one outage. The follower's announcement without an amount, or its credit note with
  `raise_limit`, was refused, because the sequencer's document came first.
- **Cause:** The follower computed the amount or the limit at the sync, while the sequencer appended its own outbox. A rejection was final,
  and overtook the entries that had caused it.
- **Fix:** The rejection of a hold or a credit follows the sequencer's own unconfirmed entries. The follower completes the document again,
  and proposes it again if its amount or its limit has changed.
- **Test:** `queued_announcement_of_a_follower_holds_what_the_queued_credit_note_of_the_peer_leaves`, which failed before,
  `queued_credit_of_a_follower_raises_the_limit_that_the_queued_credit_of_the_peer_needs`, and the reproduction
  `follower_decides_before_peer_outbox`.
- **Cost:** Such a rejection waits for one sync, and later documents can pass the one that is proposed again. An older sequencer's rejection
  still overtakes its entries.
