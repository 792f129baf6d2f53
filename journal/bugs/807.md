# An early lift, or a loop of over 2,047 hops, misses 90%

**Status:** The first part is ended by [correctable lifts](../correctable-lifts.md). The second is open.

**Found by:** The documents (by models).

| Symptom | Cause | Analysis of a fix | Test, expected to fail |
|---|---|---|---|
| A triangle is reserved just before an invoice closes a loop of 8 over two of its edges. 37.5% is cancelled | A lift is final once its initiator reveals | The nodes of the triangle cannot know of an invoice that is saved elsewhere in the last round trip, so any delay only moves the window. If reserved debt does not count as clearable, the specification allows the case | `lift_that_is_reserved_before_a_better_invoice_does_not_miss_the_target` |
| A loop of 2,048 hops is not cancelled | `MAX_HOP_COUNT` bounds the deadline at 35 days and the reveal timeout at 225 s | The limit can rise only with a new ledger version. A reservation takes a round trip a hop, so at 20 ms and without syncs, 10 minutes end at 30,000 hops anyway | `loop_of_2048_hops_is_cancelled` |

**An attempt:** a build with a limit of 8,191 hops, on links with a round trip of 20 ms, cleared single rings of 2,048, 4,096 and 8,191 hops in 106, 211 and 421 s, and kept P1 to P5. So P5 ends
near 11,500 hops whatever the limit is. That build was not adopted. An initiator chooses the hop count, which no node can verify, so any firm could then hold its neighbours' reservations
for 121 days instead of 35. No shorter lift can cancel part of a loop without moving debt.

**Cost:** None.
