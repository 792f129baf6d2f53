# 5501: A trustline stops after a copy of its sequencer has run

- **Status:** fixed.
- **Found by:** seed 78,002,404 of the campaign with blocked keys.
- **Symptom:** The follower closes each connection with "the sequencer has appended "47" after its refusal", and the sequencer's log lacks a saved invoice.
- **Cause:** The original appended a proposal to its tail and lost the connection. Its copy then refused the repeat of that proposal. The logs had not
  diverged, so nothing dropped the tail, and the follower refused it for good. The block only caused the disconnection. A withdrawal after the answer
  "blocked", and an old disk in place of the copy, have the same effect.
- **Fix:** From ledger version 8 on, the follower reports its stored refusals before its head. The sequencer drops its tail from the first of them on,
  and appends a note. The note keeps a dishonest follower from returning the dropped entries after their documents were decided again.
- **Rejected:** An entry before the first refusal of each connection, as a new Raft leader appends one. It needs no new message, but a sequencer that blocks
  the follower appends nothing, so a withdrawal would stay uncovered.
- **Test:** `sequencer_drops_a_tail_with_a_proposal_that_its_copy_has_refused`, which failed before, and the seed.
- **Cost:** About 40 bytes on each connection for each stored refusal. A sequencer of 0.4.0 still has the bug.
