# A slow disk holds other edges for over 10 s

**Status:** open

**Found by:** earlier journal entries, written by models.

**Symptom:** With slow disks an edge stayed reserved for 16 to 18 s, and once for 40 s on a trustline without a fault.

**Cause:** A node with a slow disk still answers, so its loop waits for its verdict, which takes up to two syncs beyond the reveal timeout. The case of 40 s was not traced.

**Fix:** None. The other nodes cannot abort while that node may have stored a commit, and a shorter reveal timeout makes such loops abort for good ([511](511.md)). No fix keeps both promises: an edge upstream of the slow node is reserved while that node syncs its two reservations and then its verdict, which takes three syncs. With syncs of 4 s, the loop thus either holds that edge for over 10 s or never commits. The brief promises the 90%, so the loop commits.

**Test:** `open_clearing_bugs::slow_disk_holds_the_other_edges_for_at_most_ten_seconds` is expected to fail (11.3 s).

**Cost:** None.

Seed 95,104,444 of the campaign's first set exceeds even that set's allowance of 10 s and two syncs. With syncs of 2.5 s, a retried lift
has the longer reveal timeout of [511](511.md), and holds another edge for 15.5 s. That seed has passed since a change of timing, which is no fix.
