# A signature from before a restore counts as the proof of a rollback

**Status:** Open.

**Found by:** The review of the [detection of rollbacks](../rollback-detection.md) (by a model).

**Symptom:** A restored node catches up with a peer that shows a shorter log than the node once signed, and its owner confirms.
After the next start the peer shows the longer log, and the node switches clearing off and asks again. A dishonest peer that
goes on withholding could repeat that at each start, until the log has outgrown the signature (read, not tried). No entry is
lost.

**Cause:** A restore empties `log-lengths`, and a signature does not show whether it is older than the restore.

**Fix:** None was built. Remembering a used proof does not help, because the peer has one for each withheld batch. A restore
counter in the signed head would, but changes what every release signs. The node now logs the trustline of a proof, and a
blocked peer cannot connect.

**Test:** `signature_from_before_a_confirmed_restore_proves_no_rollback`, expected to fail.

**Cost:** None.
