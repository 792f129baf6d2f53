# The checker of `testnet run` can pass a bad run

**Status:** Fixed.

**Found by:** The fourth code review (by models).

| Symptom and cause | Fix | Test |
|---|---|---|
| P4 counted from the run's last fault, also for a loop without one | Each lift counts only the outages of its firms and their peers that start before its deadline | `only_outages_at_its_loop_and_before_its_deadline_excuse_a_late_reservation` |
| A lost host failed nothing, although its ledgers and its clients' answers are unchecked | The run still ends with its report, but with an error and status 1 | `the_other_hosts_finish_without_one_that_never_starts`, `a_host_that_is_lost_during_clearing_is_checked_from_the_logs_of_its_peers`. Both asserted status 0 before |
| Across a lasting partition, a follower's saved invoice was not sought at the sequencer, whose tail was not read | The sequencer's ledger must have it, confirmed or in its tail | `a_document_that_the_follower_has_saved_must_be_in_the_tail_of_a_disconnected_sequencer` |
| A partition between two hosts counted for every loop | It counts as an outage of the firms with a trustline between those hosts. Its start is unknown, so it counts from the run's start | `partition_excuses_only_loops_at_the_trustlines_between_its_hosts` |
| `testnet simulate` counted P4 from the last fault | It applies the same rule as `testnet run` | `fault_elsewhere_excuses_no_late_reservation` |

All tests but the second check the rule on constructed summaries. No test has real nodes with a tail at the end of a run.

**Cost:** A run that loses a host exits with status 1.
