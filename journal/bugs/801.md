# After failures of a week, the split can fall on a reachable firm

**Status:** Open.

**Found by:** The journal and the documents (by models).

**Symptom:** Two failures on one loop outlast the deadlines. The split falls on the neighbour of a node that is cut off with most
of its peers, on a neighbour that committed after the fourth day or has under half of its peers, on a firm that is off for the
night of its deadline, or on a node that lost its disk meanwhile.

**Cause:** At the deadline, a node must decide without its neighbour. Where two verdicts differ, one end is split, and the two
ends have only their own view of who was away.

**Fix:** None. [split-attribution.md](../split-attribution.md) has the attempts, and a design that is left to try.

- With a finite deadline, no rule is right for the first case. A partition is symmetric: the node and its peers see the same
  as they would if the rest of the loop had been cut off from them.
- The brief allows the night, since that firm is unreachable at its own deadline. Its test remains, because a night is ordinary.
- The other three cases break the brief, and no argument excludes a fix.

**Test:** Expected to fail, in `open_lift_bugs`: `node_that_is_cut_off_with_most_of_its_peers_does_not_split_its_neighbour`,
`node_that_is_cut_off_does_not_split_a_neighbour_that_committed_on_the_fifth_day`,
`node_that_is_cut_off_does_not_split_a_neighbour_whose_other_peers_are_away`,
`firm_that_is_off_for_the_night_of_its_deadline_is_not_split` and `node_whose_lift_has_not_aged_is_not_split`. In the campaign:
`random_faults_past_the_deadlines_do_not_split_the_reachable_end_of_a_cut_link`.

**Cost:** None.
