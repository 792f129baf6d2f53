# A dishonest node freezes reservations, and two wrong clocks stop maturity

**Status:** The owners can [reset the date](../date-resets.md), which replaces the options below. Open for the delay of invoices that were booked before that. The freezes are [documented outcomes](../split-attribution.md#second-reading-of-the-proofs).

**Found by:** The documents (by models).

| Symptom | Cause | Analysis of a fix | Test, expected to fail |
|---|---|---|---|
| A silent initiator keeps the whole loop reserved for a deadline period | The others cannot tell whether it has revealed | The specification allows two deadline periods. None exists while failures of a week must split nothing: an initiator can pose as several nodes, and the others then see what two paused nodes would show them ([split-attribution.md](../split-attribution.md)) | None. `silent_initiator_holds_the_edges_` asserts the outcome |
| Its own two edges stay reserved for good | A `settle` entry needs both ends | An entry without the follower's verdict would let a dishonest sequencer abort alone, and a dishonest sequencer appends nothing. No entry is saved without both signatures, so none exists in the log | None. The same test asserts it |
| After both clocks were far ahead, no invoice with a delay or a due date matures until that date | Booking times never decrease, and maturity counts on them | Possible with new entry rules: an entry that both ends sign resets the booking time. Statements, notices and exports assume ordered dates, and would all need it too. Without new rules, a `mature` entry needs a later booking time, so the log would have to run on from its wrong date. Under continuing trade it would then never return to the right one, and no export would have its entries on time. Meanwhile each side can remove its delay | `invoices_mature_after_two_clocks_that_were_ahead_are_corrected` |

## The two clocks under ledger version 7

The frozen booking time now also delays the cut-off, expires statements that are over 14 days older, and renews no quota. It gave one wrong answer:
with `after_due_date`, invoices that were issued after the correction were set off at once. The sequencer now pauses set-offs under that term until a clock
reaches the log's date (`invoice_waits_for_its_due_date_after_two_clocks_that_were_ahead_are_corrected`, which failed before).

| Option, none of them built | Why not |
|---|---|
| Both ends sign a lower booking time when both clocks are behind the log | Two clocks that were right and have fallen behind, as after a flat battery or a restored host, give the same log and readings. A right log would get entries on days that are closed and exported |
| Booking times run on from the wrong date, at the full or half rate | Delays and cut-offs would work, but statements stay expired and exports stay empty, for good or for twice as long |
| The median of the neighbours' clocks bounds new booking times | Third firms could then backdate a trustline, and a node has no such readings just after its start |
| Both owners confirm the date, in an entry that has it under the follower's code | The right fix, since neither end can backdate alone. It needs a command, and books that date the earlier entries again: notices are numbered by date, and statements and exports select by it. Clock proofs from before the entry must end with it, or a sequencer repeats the jump and collects approval limits |

The campaign meets this bug when both clocks were ahead by about a day: an amount is then still provisional after the cut-off (seeds 78,000,620 and 2,004,584).

**Cost:** With `after_due_date`, invoices that are really due wait too. The side that has set the term can remove it.
