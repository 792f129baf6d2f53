# A dishonest node freezes reservations, and two wrong clocks stop maturity

**Status:** Open. No code was tried for any part.

**Found by:** The documents (by models).

| Symptom | Cause | Analysis of a fix | Test, expected to fail |
|---|---|---|---|
| A silent initiator keeps the whole loop reserved for a deadline period | The others cannot tell whether it has revealed | The brief allows two deadline periods. None exists while failures of a week must split nothing: an initiator can pose as several nodes, and the others then see what two paused nodes would show them ([split-attribution.md](../split-attribution.md)) | `dishonest_node_does_not_freeze_the_edges_of_other_firms` |
| Its own two edges stay reserved for good | A `settle` entry needs both ends | An entry without the follower's verdict would let a dishonest sequencer abort alone, and a dishonest sequencer appends nothing. No entry is saved without both signatures, so none exists in the log | `reservations_with_a_dishonest_neighbour_resolve_within_two_deadline_periods` |
| After both clocks were far ahead, no invoice with a delay or a due date matures until that date | Booking times never decrease, and maturity counts on them | Possible with new entry rules: an entry that both ends sign resets the booking time. Statements, notices and exports assume ordered dates, and would all need it too. Without new rules, a `mature` entry needs a later booking time, so the log would have to run on from its wrong date. Under continuing trade it would then never return to the right one, and no export would have its entries on time. Meanwhile each side can remove its delay | `invoices_mature_after_two_clocks_that_were_ahead_are_corrected` |

**Cost:** None.
