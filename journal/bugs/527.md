# 527: A frozen node that returned after 7 s held another edge for 11 s

- **Status:** fixed.
- **Found by:** seed 4,003,788 of the campaign's first set, run by a model.
- **Symptom:** A node of a loop of four was frozen for 7.1 s just before its reservation arrived. An edge between two other firms stayed reserved for 11.2 s.
- **Cause:** The node had to sync its downstream trustline before it could abort, and had a queued hold there. A follower with a hold sends its head only once it has
  the sequencer's versions. Those leave with the sequencer's first frame, and it had nothing to answer. So each such connection stood still until the ping after 4 s.
- **Fix:** That follower pings at once, which also works with an older sequencer.
- **Test:** `campaign::frozen_node_that_returns_during_the_pings_holds_the_other_edges_for_at_most_ten_seconds`, which failed before, and
  `follower_with_a_queued_hold_syncs_within_a_second_of_the_return_of_its_peer`, which depends on no seed.
- **Cost:** One ping for each such connection.
