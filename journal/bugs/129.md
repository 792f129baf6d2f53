# 129: A follower completes a document without the sequencer's outbox

- **Status:** open.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** Both firms queue a document in one outage. The follower's announcement without an amount, or its credit note with
  `raise_limit`, is refused, because the sequencer's document came first. The refusal is listed.
- **Cause:** The follower computes the amount or the limit at the sync, while the sequencer appends its own outbox. A rejection is final.
- **Fix:** Not tried in code. Proposing it again needs the entries that preceded the rejection, but a rejection overtakes entries that wait
  for the sequencer's disk, and carries no head. It needs a rejection with a head, in a new ledger version.
- **Test:** `queued_announcement_of_a_follower_holds_what_the_queued_credit_note_of_the_peer_leaves` is expected to fail.
- **Cost:** None.
