# A signature from before a restore counts as the proof of a rollback

**Status:** Fixed.

**Found by:** The review of the [detection of rollbacks](../rollback-detection.md) (by a model).

**Symptom:** A restored node catches up with a peer that shows a shorter log than the node once signed, and its owner confirms.
After the next start the peer shows the longer log, and the node switches clearing off and asks again. A dishonest peer that
goes on withholding could repeat that at each start, until the log has outgrown the signature (read, not tried). No entry is
lost.

**Cause:** A restore empties `log-lengths`, and a signature does not show whether it is older than the restore.

**Fix:** The signed hash covers the booking times. `log-lengths` records the time of a restore, and a log whose last entry is older proves
nothing. A follower does not take the sequencer's word for that time: it waits for the entry that ends at the signed head, and checks it before the
core takes that frame. Remembering a used proof would not help, because the peer has one for each withheld batch.

**Test:** `signature_from_before_a_confirmed_restore_proves_no_rollback`, which failed before as the sequencer. It now runs on both sides, and ends with a
real rollback that must be detected.

**Cost:** After a restore, a follower may write some batches of a catch-up before it detects a rollback. A peer whose clock is behind proves no rollback
for as long after the restore. An entry that was booked ahead of the time of the restore still causes one question.
