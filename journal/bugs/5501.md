# 5501: A trustline stops after a copy of its sequencer has run

- **Status:** open.
- **Found by:** seed 78,002,404 of the campaign with blocked keys.
- **Symptom:** The follower closes each connection with "the sequencer has appended "47" after its refusal". The checker finds that the sequencer's log lacks an invoice that was answered as saved.
- **Cause:** Only the trace was read. A block and a second instance of the sequencer overlap, and the sequencer then sends a tail with a proposal that the follower has stored as refused.
  It was not checked whether release 0.4.0 has this bug.
- **Fix:** None was tried. The sequencer could drop an unacknowledged tail from the refused entry on, as it does for a document of an unconfirmed restore.
- **Test:** `trustline_continues_after_a_copy_of_its_sequencer_has_refused_a_proposal` is expected to fail.
