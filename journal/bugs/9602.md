# 9602: A lift that a duplicate instance has unlocked commits later

- **Status:** open. Nobody is split, and no net position changes.
- **Found by:** seed 22,005,816 of `random_faults_within`, at 71cf9bc4.
- **Symptom:** Among honest nodes, four edges of a 6-hop lift are unlocked, and all six commit 44 hours later. Debt that a bank row or a statement has closed in between would be overpaid, as after any [late commit](../../docs/lifts.md#unlocking). The seed has no such document.
- **Cause:** The initiator reveals, and its link to node 5 is cut, so only node 1 gets the secret. Node 1 goes to sleep before it signals a verdict, and a copy of it starts from a backup. The copy has a recovered lift and sends Poll downstream. At node 5 that counts as Cancel, so it unlocks, and the others follow. When the copy ends, the original signals its commit, which every node must accept from upstream.
- **Not fixed:** The copy cannot know of the original's verdict, and a refusal of the commit could split the lift. Node 5 could keep the lock while it lacks the initiator, but then one failed initiator would hold every edge of its loop.
- **Test:** The seed has another history since [entries are uploaded within seconds](../recent-entries.md), and passes. That is no fix. None of 9,000 other seeds of its set shows the bug, so it needs a scripted test.
