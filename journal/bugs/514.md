# A slow disk holds other edges for over 10 s

**Status:** open

**Found by:** earlier journal entries, written by models.

**Symptom:** With slow disks an edge stayed reserved for 16 to 18 s, and once for 40 s on a trustline without a fault.

**Cause:** A node with a slow disk still answers, so its loop waits for its verdict, which takes up to two syncs beyond the reveal timeout. The case of 40 s was not traced.

**Fix:** None. The other nodes cannot abort while that node may have stored a commit, and a shorter reveal timeout makes such loops abort for good ([511](511.md)). No fix keeps both promises: an edge upstream of the slow node is reserved while that node syncs its two reservations and then its verdict, which takes three syncs. With syncs of 4 s, the loop thus either holds that edge for over 10 s or never commits. The brief promises the 90%, so the loop commits.

**Test:** `open_clearing_bugs::slow_disk_holds_the_other_edges_for_at_most_ten_seconds` is expected to fail (11.3 s). So is
`campaign::retried_lift_through_a_slow_disk_holds_the_other_edges_for_at_most_ten_seconds_and_two_syncs`, with the first four seeds below.

**Cost:** None.

Seed 95,104,444 of the campaign's first set exceeds even that set's allowance of 10 s and two syncs. With syncs of 2.5 s, a retried lift
has the longer reveal timeout of [511](511.md), and holds another edge for 15.5 s. That seed has passed since a change of timing, which is no fix.

Five of the 90,000 seeds from 14,000,000 exceed that allowance too. In each, one disk takes 2.9 to 3.8 s a sync for a week, and a lift with the
reveal timeout of 40 s waits for that node and commits. The same code without that second stage of 511 gives the figures in brackets:

| Seed | The edge is held for | Last commit of the week | Aborted lifts |
|---|---|---|---|
| 14,011,387 | 21.2 s (within the allowance) | 237 s (7,863 s) | 12 (86) |
| 14,011,542 | 18.7 s (within the allowance) | 495 s (2,061 s) | 19 (30) |
| 14,024,078 | 16.0 s (15.9 s) | 341 s (1,890 s) | 20 (31) |
| 14,048,050 | 21.1 s (within the allowance) | 1,007 s (4,264 s) | 46 (74) |
| 14,069,170 | 17.8 s (within the allowance) | 1,778 s (2,171 s) | 66 (72) |

So the second stage causes four of the five failures. It stays, because the alternative is worse. Without it, these loops clear 1.2 to 33 times later,
each further abort holds their edges again, and loops with syncs of 5 to 8 s can abort for good, against P5. A longer reservation only delays the use of
its amount, and [limit 5](../../docs/promises.md#always) already excepts slow disks and retried lifts from the 10 s. The campaign's check is unchanged,
so fresh seeds can fail it at about this rate.
