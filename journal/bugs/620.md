# A neighbour or stranger can use up calls, sessions and disk

**Status:** Partly fixed.

**Found by:** The journal (by models).

**Symptom:** By reading: a neighbour takes all 256 calls, a stranger fills a relay, or a neighbour grows the log without moving
money.

**Cause:** The calls of all relays shared one limit. A relay could not tell strangers from peers. Entries have no quota.

**Fix:** Each relay has its own call queues. A partner marks a callback for an unknown caller in the call's id, and a relay admits
1,000 of those in 10 s; a partner of an earlier release marks none. The growth of the log is open; `block` stops it.

A prototype let the sequencer take 200 changes of terms per trustline and day. It passed the test below, but protected nothing:
one batch of invoices and credit notes of 0.01 still added 1,000 entries at a balance of zero. It also refused a limit of zero
after the 200th change, against the promise that a lowered limit applies at once. It was reverted. A quota on all entries was not
built, because it would limit honest bursts.

**Test:** `unknown_callers_take_at_most_a_third_of_the_sessions`; `neighbour_cannot_grow_the_log_without_moving_money`, expected
to fail. A flood of calls has only the unit test `flood_of_calls_fills_only_the_queue_of_its_relay_and_kind_of_caller`.

**Cost:** Strangers can still delay other first acceptances through a relay.
