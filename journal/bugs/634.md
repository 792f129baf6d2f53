# The loss of `peers.txt` stranded a relayed trustline

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** The node dialed only the relay of the invitation.

**Cause:** Later relays were only in that file.

**Fix:** The ledger keeps the last relay that a dial has passed, unless it has a direct address.

**Test:** `ledger_keeps_the_relay_that_works_when_the_list_of_peers_is_lost`. The tests of real nodes fail with the program of
0.3.0.

**Cost:** One write when a trustline changes its relay.
