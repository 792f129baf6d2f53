# A restore loses newer blocks and approvals

**Status:** Open.

**Found by:** The journal (by models).

**Symptom:** The blocked key saves entries until the owner repeats the block.

**Cause:** A block is in no log, so it is lost with the disk.

**Fix:** None. No code was tried; these designs were rejected. The restored node has the same files and gets the same messages
whether or not the key was blocked later, so it must treat both cases alike. Refusing all documents of peers until the
confirmation breaks the promise that a restored node saves new documents, and a follower cannot refuse entries without stalling
its own. Depositing blocks with other partners needs a new protocol, fails with one partner, and races with the thief. What limits
the harm: clearing is off until the confirmation, a surviving `contacts.json` is merged, and the old key is blocked as soon as its
owner connects with the new one.

**Test:** `restored_node_refuses_a_key_that_was_blocked_after_its_backup`, expected to fail.

**Cost:** None.
