# A neighbour or stranger can use up calls, sessions and disk

**Status:** Fixed for entries that move no money, from ledger version 7 on. The rest is partly fixed.

**Found by:** The journal (by models).

**Symptom:** By reading: a neighbour takes all 256 calls, a stranger fills a relay, or a neighbour grows the log without moving
money.

**Cause:** The calls of all relays shared one limit. A relay could not tell strangers from peers. Entries have no quota.

**Fix:** Each relay has its own call queues. A partner marks a callback for an unknown caller in the call's id, and a relay admits
1,000 of those in 10 s; a partner of an earlier release marks none.

A prototype let the sequencer take 200 changes of terms per trustline and day. It passed the test below, but protected nothing:
one batch of invoices and credit notes of 0.01 still added 1,000 entries at a balance of zero. It also refused a limit of zero
after the 200th change, against the promise that a lowered limit applies at once. It was reverted. A quota on all entries was not
built, because it would limit honest bursts.

Version 7 has [quotas](../../docs/ledger.md#quotas) in the state machine. The options were:

| Option | Result |
|---|---|
| Each end counts the other's entries in memory | Not built. A follower could only disconnect, and would have to exempt its first catch-up, in which a sequencer can then send anything |
| Delay the entries beyond a rate | Not built. A queued hold or change of terms stops the whole trustline while it waits |
| One daily number of entries | Not built. A statement has up to 8,192 parts of 20 KB, so any number that admits it bounds nothing else |
| **Token buckets by booking date, which grow with the entries that move money** | Chosen. The capacity admits the largest statement on a trustline without invoices, and the refill bounds the long run: 1 MiB of documents, 900 changes and 5,000 reservations a day |

Reservations have their own bucket, because other firms can abort those that an honest node forwards, and must not use up its disputes.

**Test:** `unknown_callers_take_at_most_a_third_of_the_sessions`; `neighbour_cannot_grow_the_log_without_moving_money`, which was expected
to fail; `largest_statement_fits_a_log_without_invoices`. A flood of calls has only the unit test `flood_of_calls_fills_only_the_queue_of_its_relay_and_kind_of_caller`.

**Cost:** Strangers can still delay other first acceptances through a relay. Invoices and credit notes of 0.01 have no quota, because an honest
import looks the same, and they raise the other quotas. A log that a peer keeps at ledger version 6 has none. `block` stops both.
