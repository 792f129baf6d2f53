# After failures of a week, the split can fall on a reachable firm

**Status:** Partly fixed. Two cases of a third firm whose lift has not aged stay open. A cut link, and a night at the deadline beside a neighbour that is back in time, are documented outcomes.

**Found by:** The journal and the documents (by models).

**Symptom:** Two failures on one loop outlast the deadlines. The split falls on the neighbour of a node that is cut off with most
of its peers, on a neighbour that committed after the fourth day or has under half of its peers, on a firm that is off for the
night of its deadline, or on a node that lost its disk or was away for over 3 days meanwhile.

**Cause:** At the deadline, a node must decide without its neighbour. Where two verdicts differ, one end is split, and the two
ends have only their own view of who was away. In the last case, the node's deadlines were days later than those of its loop.

**Fix:** A node corrects its age when a neighbour aborts that has been connected since before its real deadline. That removes 1 of 9
such splits in 10,000 seeds of the campaign. [split-attribution.md](../split-attribution.md) has the attempts, their counts and the arguments.

A node that has committed after its real cutoff or deadline also gives up that [overdue commit](../split-attribution.md#overdue-commits) on an edge whose other end knows of an abort.

**Open:** An overdue commit must still travel, or a connected loop would wait for its deadline. A neighbour whose lift has not aged accepts it unless it knows of an abort.
It gains the amount if the next node is between its cutoff and its deadline. It loses the amount if it has restarted since the abort upstream, and the aborted node is off.

**Test:** In `lift_ages`, these failed before: `node_whose_lift_has_not_aged_is_not_split`, `running_node_that_was_away_for_over_three_days_is_not_split` and
`restarted_node_whose_downstream_neighbour_aborts_is_not_split`.

So did `restarted_node_whose_downstream_neighbour_is_away_`, `node_that_loses_its_disk_after_` and `firm_that_is_off_for_the_night_`.
Expected to fail: `node_that_gets_a_commit_between_` and `node_that_restarts_while_its_aborted_neighbour_is_off_is_not_split`.
The tests `cut_past_the_deadline_splits_one_of_its_ends_` assert the documented outcome.

**Cost:** No message, write or stored field. Speed was not measured.
