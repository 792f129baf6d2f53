# A restore loses newer blocks and approvals

**Status:** Fixed by the [recovery record](../recovery-record.md), and the test passes. The rest describes 0.4.0.

**Found by:** The journal (by models).

**Symptom:** The blocked key saves entries until the owner repeats the block.

**Cause:** A block is in no log, so it is lost with the disk.

**Fix:** None. A prototype refused the documents of all peers until the owner confirmed the restore: the sequencer answered
`Blocked`, and the follower ended the connection. The thief's invoice then stayed queued. But so did those of every honest
partner, against the promise that a restored node saves new documents: 2 of the 28 other tests of keys, restores and recovery
timed out, among them the documented recovery from a theft. It was reverted. The restored node has the same files and gets the
same messages whether or not the key was blocked later, so it must treat both cases alike. Depositing blocks with other partners
was not built: it needs a new protocol, fails with one partner, and races with the thief. What limits the harm: clearing is off
until the confirmation, a surviving `contacts.json` is merged, and the old key is blocked as soon as its owner connects with the
new one.

**Test:** `restored_node_refuses_a_key_that_was_blocked_after_its_backup`, expected to fail.

**Cost:** None.

Two further designs were rejected by reasoning. A note in the other trustlines' logs arrives only when one of those peers connects, and the thief can
connect first, so all documents would have to wait for every partner. A hold on what arrives before the confirmation does not keep the invoice
out of the balance, and a thief that orders the log decides by itself whether a bilateral set-off waits.
