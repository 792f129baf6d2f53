# Sharing the end of one lift with the start of the next

## Problem

A hop took 6 frames, 4 syncs and 4 signed heads, of which concurrent lifts shared up to a third. In a profile of 600 real processes, Ed25519 had 20% of the
samples, syncs and file writes 10%, and TCP with its wakeups 14%. An edge is lifted about five times until 99%, and ten times until silence.

Only two waves are on a lift's critical path: the reservation and the secret. The rest is a second verdict, a `settle` entry and two acknowledgements.

## Options

| Design | Frames, syncs and signatures a hop | Result |
|---|---|---|
| A: reserve an edge's plan once, and let loops prepare and commit in unsigned records | 2 + 2.5 / h + 2.5 s; 2 + 2 / h + 2 s; 2 / h + 2 s | Counted, not built |
| B: keep the entries, and defer what nothing waits for | Measured below | **Chosen** |
| Settle without the follower's consent | 1 frame less | Unsafe, see below |
| A sequencer forwards the follower's reservation at once | 0.75 frames and 0.5 signatures less, and half the time to reserve | Not built, see below |
| Codes instead of signatures on reservations | 1 to 2 signatures less | Gives up evidence, see below |

In A, h is the number of lifts of an edge, and s the number of signed settlements for each lift. Settling once (s = 1 / h) gives 3.0 frames, 2.8 syncs and 0.8 signatures
for the h = 5.3 of a backlog until 99%, but no owner sees a result until then. An edge has only about two lifts until 90%, which gives 4.5, 4.0 and 2.0. A lone
lift, as in most of a working day, costs 7, 6 and 4. With a settlement within a second of each commit, s is about 0.3, and A needs 3.2 frames, 3.0 syncs and 1.0 signatures.
That s comes from B's counts with the same wait. So A saves one more signature, which is the one that proves a single reservation. It would also need new rules for holds, cut-offs and lost disks.

## What each deferral gains

Simulated `hubs --firms 1200 --backlog-per-firm 10 --seed 7231` until 99%, with `--firms-per-host 1200 --cores-per-host 10 --frame-ms 0.04 --wakeup-ms 0.1
--commit-ms 0.15 --sync-ms 0.5 --link-delay-ms 0.05`. Each row is one run, and adds to the one above unless it says "or". The frames of a hop are all frames less 0.91 for each other message.

| Deferred | Frames | Syncs | Signatures |
|---|---|---|---|
| Nothing | 5.74 | 4.13 | 3.99 |
| The acknowledgement of the sequencer's reservation, until the follower's next frame | 5.26 | 4.12 | 3.96 |
| The write of a `settle` entry, for 0.25 s beside another lift | 5.22 | 4.00 | 3.93 |
| The acknowledgement of that entry, for 1 s | 4.34 | 3.67 | 3.70 |
| The `settle` entry itself, for 1 s | 3.75 | 3.09 | 2.55 |
| An acknowledgement no longer joins every frame: the sequencer takes a verdict without it | 3.82 | 3.08 | 2.20 |
| The follower's answer to a commit, for 1 s | 3.39 | 3.06 | 2.15 |
| or: the last two waits for 0.5 s; for 0.25 s (`hubs` with 600 firms, until silence) | 3.53; 3.72 | 3.14; 3.13 | 2.30; 2.25 |
| or: nothing on a link without a plan, and no commit of most of the plan | 3.49 | 3.08 | 2.21 |
| or: the same without the wait of the write | 3.53 | 3.40 | 2.25 |

[Earlier attempts](lift-cost.md) deferred the frames of entries that were already appended and signed, for every lift. They gained a third as much. Three things differ:

- The sequencer defers the *append*. Its next entry then shares the signature, the sync and the acknowledgement, and no message can overtake an entry.
- The plan predicts whether another lift follows. Without one, nothing waits and no timer is set, so a lone lift is as fast as before.
- The follower signs when its frame leaves, and only if the acknowledgement is due soon.

Until silence, 600 simulated firms need the same number of hops (45,575 and 44,814), and 120.7 and 90.5 frames a trustline.

## Real processes

The score counts a lift at its last `settle` entry, so a wait costs its full length. With 1 s for the answer and 1 s more for the entry, 600 processes on five cores reached 90%
after 6.1 and 7.0 s instead of 5.2 and 5.3 s. So both now share one deadline: half of the lift's own time until the verdict, which is long only where the hosts are busy.

Pairs of `hubs` until 99%, at the same time on five cores each and one disk, beside other work. Each cell has the run without deferral, and then the one with it.

| Firms | Frames a hop | Syncs | Signatures | CPU a hop (µs) | Hops until the stop | CPU (s) | To 90% (s) | To 99% (s) |
|---|---|---|---|---|---|---|---|---|
| 600 | 4.33, 3.27 | 2.60, 2.08 | 2.81, 1.89 | 1,545, 1,317 | 30,000, 33,600 | 46, 44 | 8.5, 9.0 | 10.6, 10.9 |
| 600 | 4.57, 3.10 | 2.32, 1.74 | 2.90, 1.73 | 1,515, 1,148 | 26,200, 35,800 | 40, 41 | 5.6, 5.4 | 7.9, 8.2 |
| 1,200 | 4.55, 3.75 | 2.34, 2.11 | 2.86, 2.22 | 2,125, 1,937 | 43,900, 45,100 | 93, 87 | 16.6, 17.7 | 20.7, 21.2 |
| 1,200 | 5.29, 3.37 | 3.12, 2.16 | 3.30, 1.99 | 1,928, 1,404 | 43,400, 57,200 | 84, 80 | 11.3, 9.9 | 17.5, 14.6 |
| 1,200 | 4.94, 3.81 | 3.17, 2.59 | 3.12, 2.25 | 1,952, 1,781 | 44,800, 47,400 | 88, 84 | 10.6, 11.1 | 15.6, 16.0 |
| 1,200 | 4.92, 3.73 | 2.55, 1.93 | 3.06, 2.14 | 2,078, 1,715 | 41,000, 49,700 | 85, 85 | 15.6, 15.9 | 20.0, 18.2 |

The CPU time of a whole run barely falls: the harness stops seconds after the target, and the cheaper build lifts more small amounts until then.

## What it costs elsewhere

| One run each, without and with deferral | Day score | Lift hops | Signatures a hop | Frames a trustline |
|---|---|---|---|---|
| A simulated working day of `hubs --traffic-sigma 2`, 500 firms, seed 9251 | 98.3, 98.4 | 72,600, 71,400 | 4.28, 3.20 | 1,454, 1,403 |
| The same of `uniform` | 97.2, 97.3 | 106,700, 106,600 | 4.19, 2.96 | 1,330, 1,318 |

Two pairs of 500 real processes cleared a backlog beside 100 invoices a second. The invoices' p99 was 66 and 18 ms without deferral, and 24 and 21 ms with it. Those runs took
61 and 57 s of CPU time against 49 and 46 s, and 4.7 and 4.6 s to 90% against 12.1 and 4.1 s. They had 1 and 39 aborted lifts against 96 and 86, which is not traced.

Of the campaign's 15,000 seeds from 410,000,000, one missed P5 before and after, and one found the bug below. After its fix, 7,500 seeds from 420,000,000 passed.

## Safety

Each deferral is a delay of a message or of the sequencer's reaction to one, which the rules allow on any link. No verdict, deadline or entry has changed, and every
signal still waits for its sync. Two things are new, and need ledger version 9:

| Rule | Crash | Old or lost disk | Dishonest peer |
|---|---|---|---|
| The sequencer signals on its own reservation before the acknowledgement | The signal follows the synced entry on the same connection. After a reset it is repeated, once the logs are equal | The same | It learns a verdict that it would get by acknowledging |
| It takes the follower's signal on that reservation, and settles it | The follower signals only after it has synced the entry. The tail is sent again, or fetched | Both ends have the entry, so either returns it | The follower gains on that edge, so the sequencer needs no proof against it. A reservation of the follower is still signed before it is forwarded |

- A deferred `settle` entry is dropped with its connection, and both ends repeat their stored verdicts. I first appended it then, which the campaign refuted in
  1 of 15,000 seeds: without the follower's clock, a sequencer booked it years ahead. For the same reason, one that a pause has delayed waits for a new reading.
- A follower's old disk is proved by its last acknowledgement. For up to 2 s, that no longer covers a new reservation of the sequencer. That widens the case of bug
  [802](bugs/802.md) in which no peer shows the loss: it needs a lying initiator, and an unnoticed rollback within those 2 s.
- An invoice that needs a commit ends the deferral: the sequencer settles before any other entry, and each end reports a blocked invoice. That costs the sequencer's
  invoice up to two more round trips, if it fits its limit only after a commit of the last second.

## What stands in the way

- **The settlement needs both verdicts.** If the sequencer appended its commit alone, a follower that has aborted at its deadline would have to make it drop
  that entry and all later ones. With an old disk, that follower may have shown them. If later documents protect the entry instead, a liar adds one and overrides the final abort.
- **A follower's reservation takes three frames.** The sequencer could forward after the first if the follower stored its proposals, and the sequencer appended them in the
  catch-up after a lost disk. That entry must be valid on every prefix of the lost tail, whatever the date. The sequencer would also pay downstream without the signature of the firm that pays it.
- **One signature a hop is evidence.** Without the upstream end's signature of a reservation, a liar can deny the lift. A follower's statement also needs a signature
  of its whole log, so the sequencer signs the follower's reservations too. That leaves 1.5 a hop, less what concurrent lifts share.
- **The verdict's sync** [cannot be skipped](commits.md) at the initiator and its neighbours, or before a follower's consent.
