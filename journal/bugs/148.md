# 148: A set-off passed a hold that was queued just after a one-sided reset

- **Status:** fixed, if the follower has this release.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** Only the follower saw the end of a connection, and answered a dispute as `queued`. Within the same second an invoice of the sequencer set the disputed one off.
- **Cause:** The sequencer relies on a frame for up to 2 s, because a hold waits that long for its answer. Without a connection it was answered at once.
- **Fix:** A follower stores such a document at once, but answers it no earlier than 2 s after its last frame, or after its own start.
- **Test:** `no_set_off_passes_a_hold_that_is_queued_after_a_disconnection_that_the_sequencer_has_not_noticed`, which failed before. The check of `campaign::answers`
  had a tolerance of one second for this gap, and now has none.
- **Cost:** In the 2 s after a disconnection or a start, a hold, a credit or a change of terms for an absent sequencer is answered up to 2 s later.
