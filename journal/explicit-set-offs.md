# What precedes what: explicit set-offs and queued restrictions

## Problem

Up to ledger version 6 every entry could set invoices off, so the sequencer had to know the follower's outbox at each entry. It inferred that
from the age of the follower's frames. Bugs [144](bugs/144.md), [146](bugs/146.md), [148](bugs/148.md), [204](bugs/204.md) and [260](bugs/260.md)
each added a rule: dated frames, a ping before an invoice, a lease, a delayed answer after a restart, reviews. And the report covered only holds.
A follower that lowered its limit to 100 or closed while its creditor was offline still got the creditor's later invoices of 25,000, on real
processes, because the sequencer appends its own outbox a round trip before the first proposal arrives.

## Set-offs

| Option | Result |
|---|---|
| Keep the inference, and add statements, pending credits and the cut-off to it | Not built. Three more kinds of implicit effect on the same timing rules |
| Reserve and settle each bilateral set-off like a lift | Not built. A reservation locks net debt, which opposite invoices lack |
| The sequencer appends the cut-off, and the follower proposes the rest | Not built. A cut-off pays invoices, so it must not pass a queued dispute either |
| **The follower proposes one kind of entry for all that is due** | Chosen. It knows its own outbox, and the sequencer knows its own when it appends |

[146](bugs/146.md) had rejected the follower's consent, because a hold can be answered `queued` while the consent is in flight. That is still so,
and is now accepted: the set-off was due before the hold was submitted, and version 6 would have made it even earlier, with the invoice.

A second reader found two cases in which that argument did not hold. A proposal could wait for up to two hours in the socket of a paused sequencer, and then
set off what had matured after a hold was queued. It is now refused after 10 s; the delay of a link can rise by seconds for good, so the bound is no lower.
Booking it at the time of its sending would have reopened closed days. And a hold that was submitted during a catch-up was sent after the set-off that was
due, so an unsent hold now precedes it too. The checker had exempted every earlier proposal without a bound.

The cost is one entry for each invoice that meets an opposite claim. 1,000 invoices in random directions, 10 ms apart on two real nodes, gave 1,516
entries instead of 1,000, at the same latency (p50 3.4 against 3.6 ms, p99 18 ms; one run each). One-way trustlines get none. A burst shares an entry,
since only one proposal is in flight.

The first sketch kept the follower's report of holds, for each debtor. Nothing needed it: a trustline with a queued hold leaves clearing as a whole,
and the follower aborts a reservation that was in flight. What is needed is the opposite report, so that a follower knows when to repeat a refused
set-off. A timer alone would have proposed for the whole week that a blocked hold can wait. The timer that remains covers differing clocks.

## Changes of terms

| Option | Result |
|---|---|
| The sequencer always waits a round trip before its own outbox | It delays every reconnection, and fails behind a window of the follower's invoices |
| Block the other end's documents, as reservations do | Later documents pass blocked ones, so a credit note or a closure would pass its issuer's invoices |
| Order the two outboxes by time | A firm that closes would still get what the other had queued before. It also trusts the other clock for every document |
| **Report the change, and the other end sends nothing until it is saved** | Chosen. Two messages for a queued change, none otherwise |

Two ends that each have a change behind their own invoices would wait for each other. Only there the submission times decide. Raised limits count
too, which is simpler than comparing with a limit that earlier queued changes may move, and saves the invoices that the raise was meant for.

## Time

Loop detection wants both ends to see the same debts at the same point of the log. So an expiry reaches it through a `set_off` entry, which is
proposed only if the liftable amounts change. Only the end of restores follows each end's own clock. At first that end did not tell the other, and with
clocks an hour apart the two planned with different bounds and did not fall silent.

A daily closing entry on every trustline would have added 300,000 entries a day to the full network. It was not built: booking times never decrease,
so any later entry closes a day, and for an idle trustline a synced connection after the day's end proves the same.

Two mistakes were found by tests. The follower first timed its proposal by the earlier of the two clocks, which made delays an hour longer than the
booking times say. And the state of a rejected proposal outlived its cause, which 2 of 100 campaign seeds showed as a timer that never ended.

## A peer of 0.4.0

A new sequencer marks each entry as deferring its set-offs. A new follower reports holds on both debts before its head, and never withdraws them,
which makes the old sequencer do the same. So a follower whose log is not yet switched waits one round trip for the versions.

Imported invoices and statements wait for the upgrade. Sending them as plain invoices and payments was not built: a plain invoice is clearable without
any attestation once the peer upgrades, and a payment for a statement's net decrease is the inference that statements replace.

Against the released binary, in each role: documents were saved, no opposite invoice was set off, and after the upgrade one entry set them off and the
loop cleared. In six runs, one firm of a loop was killed and upgraded during a lift. Four lifts committed and two aborted, each on all three edges.

## Catching up and mass refusals

Real processes on three cores of a shared machine, three runs each. 0.4.0 is a release build, and the new code an optimized build with debug assertions.

| Case | 0.4.0 | Change | Result |
|---|---|---|---|
| A sequencer with an empty disk fetches 20,000 entries at a round trip of 300 ms | 49 s; a follower 7.5 to 7.7 s | The follower streams a window | 9.3 to 10.9 s; a follower 8.9 to 9.2 s |
| Slowest invoice beside the refusal of 100,000 queued ones | 2.5 to 2.7 s | 1,024 refusals in each transaction | 358 to 461 ms |
| | | 128 | 80 to 96 ms |
| Peak memory of a hub that fetches 400,000 entries from 200 peers, without a recovery record | 183 to 211 MB | Streaming alone | 232 to 259 MB |
| | | In restored mode, no reads while 8,192 writes wait | 69 to 74 MB |

The hub took 10 to 13 s with 0.4.0, and 18 to 30 s with either new build. The guess that the build explains this was wrong. With an optimized build and no
debug assertions, three alternating runs gave 19.6 to 22.8 s against 7.4 to 11.2 s, at 10 to 17 s of CPU against 10 to 16 s. In the first 10 s it fetches
nothing, because a restored node waits that long for holders of a record, and this hub had none.
With a record, its logs come from the holders instead, and the peak was 247 to 269 MB.
