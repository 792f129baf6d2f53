# Two unnoticed copies of a node, or an upgrade from 0.1.0, split a lift

**Status:** Fixed for clones of a running initiator. The disk copy is a [documented outcome](../split-attribution.md#second-reading-of-the-proofs). The specification allows the case of the upgrade.

**Found by:** The documents, and the reproduction `staged_upgrade_split` (by models).

**Symptom:** One copy commits the upstream edge, and the other aborts the downstream edge. In the test, that also takes a second
node that is away past the deadline, because a copy trusts nothing that its disk lacks. Clones of a running virtual machine need no second failure.

**Cause:** Each copy holds the whole key and reaches one neighbour. Neither copy, and no peer, can see the other.

**Fix for the clones:** Only the clone that gets the reservation back can reveal. So an initiator without it sends Cancel at the reveal timeout, and takes its
verdict from node 1. That delays nothing: its edge needed the verdict of node 1 anyway, and a late reservation still makes it abort at once.

**A clone that catches up:** The first fix missed that the reservation can return to both clones, to the second one in its catch-up. After such a return the initiator
sends Cancel downstream and takes its verdict from a neighbour. Upstream it sends Unlock until the Cancel has gone around, and then Poll. With Poll alone, the edges
behind a failed node stayed locked. `clone_of_an_initiator_that_catches_up_after_the_reveal_settles_both_edges_alike` failed before.

**The disk copy:** Excluding a second copy needs a witness that both must reach before a verdict, such as a
majority of the firm's peers. A firm with two peers could then not decide while one is paused, which breaks the release of the
other edges. Without a witness, each copy's run equals that of a single node with one cut link, which must decide at its deadline.
The gap signal of [split-attribution.md](../split-attribution.md) removed the case of the disk copy, but broke the bound on
reservations.

A lift of 0.1.0 has a deadline of about two minutes, which that program enforces. A node that is stopped for longer is unreachable
past its deadline. This release refuses to convert the ledger until then, so the owner can start the old program again in time.
It cannot change what the other nodes of 0.1.0 do. The reproduction was not run again.

**Test:** `two_copies_that_each_reach_one_neighbour_split_no_other_reachable_firm`. This one failed before:
`clones_of_a_running_initiator_that_each_reach_one_neighbour_settle_both_edges_alike` in `crates/lift/tests/rules`. The upgrade has no
test that shows a split, because the simulator cannot run the rules of 0.1.0.

**Cost:** None.
