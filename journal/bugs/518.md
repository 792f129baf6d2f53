# A pause during the claim extends the release after a later failure

**Status:** Fixed for one pause during the walk and one during the claim. Pauses of several nodes during both count as a slow loop.

**Found by:** An independent test of the core on real processes (by a model): the reproduction `pause_during_claim_extends_stall`.

**Symptom:** One firm of a 12-hop loop pauses for 5 s while the claim passes. When a firm then fails during the lift, the other edges are
free after 23.7 s instead of 8.7 s.

**Cause:** The reveal timeout was at least four times the duration of the claim. One sample cannot tell a pause from a slow loop.

**Fix:** The walk has gone around the same loop just before, so the initiator takes the lower of the two durations. No message or rule of
a lift changes. Two other fixes were weighed and not built. A cap on the extension aborts every lift on a loop with slow links
beyond the first. Pinging from the unextended timeout on would end both parts, but aborts lifts behind a slow disk, and changes the rules.

For several pauses, the receiver of a claim whose frame had waited for over 1 s refused it. That stopped loops with recurring pauses
for good, and was undone ([531](531.md)).

A claim now carries the longest time for which one node has left it unread, and the initiator subtracts that. A slow loop delays it at several hops, so no claim
is refused, and a loop with recurring pauses keeps most of its extension.

A first edge whose lifts have failed three times still gets a timeout of 12 s ([511](511.md)), which also exceeds the 10 s.

**Test:** `pause_during_the_walk_or_the_claim_does_not_delay_the_release_after_a_failure` failed before.
`slow_links_beyond_the_first_extend_the_reveal_timeout` keeps the extension.
`pauses_during_both_the_walk_and_the_claim_do_not_delay_the_release_after_a_failure` failed before the subtraction.

**Cost:** A loop that becomes slow between its walk and its claim can abort once more. Not measured.
