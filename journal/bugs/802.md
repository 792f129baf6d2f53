# A lying initiator takes the amount from a node that fails during the lift

**Status:** Fixed for pauses, crashes and cut links. Open for a node that loses its disk, or gets an old one, during that lift.

**Found by:** The journal and the documents (by models).

**Symptom:** The initiator sends Cancel one way and Reveal the other way. A node that pauses for 3 s then loses its receivable and
keeps its payable.

**Cause:** Without the paused node, the loop is a path, and the initiator is the only connection between its two arcs. The
upstream arc sees exactly an honest abort, and the downstream arc an honest commit. The upstream arc aborted after 2 s of silence.

**Fix:** The upstream arc only unlocks its reservations, and can still commit ([unlocked-reservations.md](../unlocked-reservations.md)).
A node with a recovered lift and no record of forwarding it still answers Cancel with an abort, because it cannot tell a lost record from
a reservation that arrived while it was down, which is the common case.

**Test:** `lying_initiator_takes_nothing_from_a_firm_that_pauses_or_crashes`. `lying_initiator_takes_nothing_from_a_firm_that_loses_its_disk`
is expected to fail.

**Cost:** None without faults. On a one-way trustline, a stalled lift's amount stays out of other lifts until the failed node returns.
