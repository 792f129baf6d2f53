# After failures of a week, the split can fall on a reachable firm

**Status:** Partly fixed. A node whose lift had not aged is safe in most directed cases. The cases with a cut link are documented outcomes, and the rest stays open.

**Found by:** The journal and the documents (by models).

**Symptom:** Two failures on one loop outlast the deadlines. The split falls on the neighbour of a node that is cut off with most
of its peers, on a neighbour that committed after the fourth day or has under half of its peers, on a firm that is off for the
night of its deadline, or on a node that lost its disk or was away for over 3 days meanwhile.

**Cause:** At the deadline, a node must decide without its neighbour. Where two verdicts differ, one end is split, and the two
ends have only their own view of who was away. In the last case, the node's deadlines were days later than those of its loop.

**Fix:** A node corrects its age when a neighbour aborts that has been connected since before its real deadline. That removes 1 of 9
such splits in 10,000 seeds of the campaign. [split-attribution.md](../split-attribution.md) has the attempts, their counts and the arguments.

| Open case | Why |
|---|---|
| A cut link | A signal that stops the age during a failure removed all 504 splits of those seeds, but lets one dishonest node freeze a whole loop for good. No protocol avoids both |
| A night at the deadline | [Unavoidable](../split-attribution.md#a-night-at-the-deadline) if the neighbour is back in time. For one that is not, a fix was unsafe and is removed. The specification allows it, since that firm is unreachable at its own deadline. Its test remains, because a night is ordinary |
| A restarted node whose downstream neighbour is away, or whose neighbours are both away | Only its wall clock knows the real age. Trusting that lets a dishonest creditor take from the next firm, and added a third more splits where no neighbour had aborted |
| A commit just before the downstream neighbour's deadline, or a disk that is lost after the deadline | The node gains the amount. No fix was kept, and no argument excludes one |

**Test:** In `lift_ages`, these failed before: `node_whose_lift_has_not_aged_is_not_split`, `running_node_that_was_away_for_over_three_days_is_not_split` and
`restarted_node_whose_downstream_neighbour_aborts_is_not_split`.

Expected to fail, there: `restarted_node_whose_downstream_neighbour_is_away_is_not_split`,
`node_that_gets_a_commit_between_the_cutoff_and_the_deadline_of_its_neighbour_is_not_split` and `node_that_loses_its_disk_after_its_deadline_is_not_split`.
In `open_lift_bugs`: `firm_that_is_off_for_the_night_of_its_deadline_is_not_split`.
The tests `cut_past_the_deadline_splits_one_of_its_ends_` assert the documented outcome.

**Cost:** No message, write or stored field. Speed was not measured.
