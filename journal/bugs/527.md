# A frozen node that returns after 7 s holds another edge for 11 s

**Status:** open

**Found by:** seed 4,003,788 of the campaign's first set, run by a model. It fails in the same way on commit 36c208b. Seed 4,019,419 holds an edge for as long, and was not traced.

**Symptom:** A node of a loop of four is frozen for 7.1 s just before its reservation arrives. An edge between two other firms stays reserved for 11.2 s.

**Cause:** The node returns before its upstream neighbour's pings count it as failed, so that neighbour waits for its verdict. It has received the reservation during a sync, and aborts only 4 s later. Probably it waits for its downstream link, whose stale connection it notices only by a ping after 4 s.

**Fix:** None was tried.

**Test:** `campaign::frozen_node_that_returns_during_the_pings_holds_the_other_edges_for_at_most_ten_seconds` is expected to fail. A change of timing can redraw its fault.

**Cost:** None.
