# 9606: An edge that both ends have lost splits the initiator

- **Status:** open. A firm loses the amount of a lift.
- **Found by:** seed 22,010,247 of `lost_directories_within_a_week`, at 71cf9bc4.
- **Symptom:** On the loop 5, 6, 0, 1, 2, 3, 4, the initiator 5 loses 15.98, although every fault ends within a week. The promises put the split of a lost edge on its own two ends.
- **Cause:** Firm 5 reveals, and only firm 6 gets the secret. Firms 1 and 2 return with old disks, and their edge of the lift does not appear again. Firm 2 finds no upstream edge and sends Cancel. Firm 5 has lost its disk with the reveal, and sends Poll while it knows no downstream edge. Firm 4 has Cancel and Poll, and aborts. One second later, firm 6 signals its commit to firm 5.
- **Not fixed:** The abort assumes that Cancel has come around from node 1, which a lost edge makes false. A Cancel that starts at a lost edge would have to differ on the wire, or a recovered initiator would have to delay its Poll until all its trustlines have caught up. Neither was tried.
- **Not traced:** `check_splits` counts a lost edge as a failure without an end, and did not recognize this one.
- **Test:** The seed has another history since [entries are uploaded within seconds](../recent-entries.md), and passes. That is no fix. None of 3,700 other seeds of its set shows the bug, so it needs a scripted test.
