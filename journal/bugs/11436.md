# 11436: Edges between healthy firms stay locked for minutes

- **Status:** fixed for one failure on a loop. Open for the edges between two failed firms.
- **Found by:** runs of 40,000 and 200,000 processes ([many hosts](../many-hosts.md)), where the longest locks lasted 114 to 393 s.
- **Symptom:** In the simulator, one silent failure locked the other edges of 100 hops for 46 s, and of 208 hops for 74 s.
- **Cause:** The loop waited for its whole reveal timeout and its unlock delay, which both grow with its length and its load, although one node had long lost its connection.
- **Fix:** A node whose downstream neighbour has been disconnected for 3 s sends Poll upstream, which ends the reveal timeout, and unlocks after 2 s. The renewal of the claim makes it notice a silent neighbour within 17 s. Any node could always send that Poll, so no verdict relies on it. That also bounds the locks of retried lifts (11438), unless the failed node stays connected.
- **Open:** An arc between two failed nodes, without the initiator, sees the same whether the reservation has stopped at the second one or the rest of the loop has committed. To unlock it would allow a late commit among honest firms, which can pay an invoice that was announced meanwhile ([unlocking](../unlocked-reservations.md)). The longest locks of the large runs ended when their machines returned, so they were probably of this kind.
- **Cost:** A slow lift aborts if a node that it has already passed is away for over 3 s. Not measured.
- **Test:** `silent_failure_locks_the_other_edges_of_a_long_loop_for_at_most_30_seconds`. `edges_between_two_failed_firms_are_locked_for_at_most_30_seconds` is expected to fail.
