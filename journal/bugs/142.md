# 142: A restored refusal stopped a trustline

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** A backup had a refused invoice. The node lost its ledger, saved that invoice later, and was then restored. It took the entry
  for a violation, and stayed offline.
- **Cause:** The empty ledger used the nonce again that the fix of [804](804.md) had stored with the refusal.
- **Fix:** Each connection starts its nonces at the clock's milliseconds, if that is higher.
- **Test:** `old_disk_with_a_refusal_catches_up_after_an_empty_one_has_saved_that_document`, which failed before, and the reproduction
  `restored_refusal_stops_trustline`.
- **Cost:** About 5 bytes for each entry of a follower. 
- **After a clock that was ahead:** the nonces can still collide, and the entry then looks like one that a dishonest sequencer has kept from
  before the refusal. Dropping the refusals at a restore would let such a sequencer save it. The node's own signature on the longer log tells
  the two apart, and now reaches the replica: it checks no refusal up to that length. A sequencer with such a signature could rewrite those
  lost entries anyway. `old_disk_with_a_refusal_catches_up_although_its_clock_was_ahead` was expected to fail, and passes.
