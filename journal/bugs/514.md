# A slow disk holds other edges for over 10 s

**Status:** Partly fixed.

**Found by:** earlier journal entries, written by models.

**Symptom:** With slow disks an edge stayed locked for 16 to 21 s, which exceeded even the campaign's allowance of 10 s and two syncs.

**Cause:** An edge upstream of the slow node is reserved while that node syncs two reservations and its verdict. Retried lifts had reveal timeouts of up to 100 s, so they waited for all of that.

**Fix:** The slow node [initiates](511.md), so its first sync precedes every other reservation. The other edges then wait for two syncs: its last reservation and its reveal.

**Open:** No order of writes avoids those two, and with syncs of about 4 s they took up to 10.1 s in 20 rings. The first lift after a disk becomes slow also aborts, because no node knows of it yet. Its edges
are unlocked after 7.6 s, but are settled only with the slow node's verdict. That took up to 20 s, against 11.3 s before, because the retry shares the disk.

**Test:** `retried_lift_through_a_slow_disk_holds_the_other_edges_for_at_most_ten_seconds_and_two_syncs` has 600 rings, and failed before. `slow_disk_holds_the_other_edges_for_at_most_ten_seconds`
asserts the settlement, and is expected to fail.

**Cost:** See 511.
