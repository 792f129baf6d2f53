# Syncs for each hop of a lift

## Problem

1,000 real processes on an 8-core machine cancelled 90% in 9 s, but 4,000 on 32 cores took **62.7 s**. CPU time scales with
the cores, and the one disk does not. Over 1,000 nodes were blocked in `fdatasync` at any time, the block layer's locks took
half of all busy CPU time, and a hop cost 4.1 commits.

## Roofline

Processes that overwrite 512 bytes and sync, in syncs a second (single runs on a quiet machine):

| Processes | Buffered | `O_DIRECT` with `O_DSYNC` |
|---|---|---|
| 30 | 15,500 | 15,600 |
| 200 | 15,700 | 26,100 |
| 2,000 | 9,400 | 12,900 |

Throughput falls once more requests wait than the device has tags (256). Later pairs gave `O_DIRECT` only 0 to 17%, and it
would send every reader of the lift log to the disk, so it was not built. Nodes reached 7,000 to 11,000 commits a second and
wrote two blocks for each. The probable cause is that ext4 without a journal also writes the inode, whose block the
benchmark's files share and the nodes' files do not.

90% needs about 90,000 hops. At 4.1 commits each that is 37 s of this disk, whatever the search does.

## Options

Real processes, uniform, 4,000 firms. They are single runs, all but the first beside other work; differences of 2 s are noise.

| Design | Commits for each hop | Time to 90% |
|---|---|---|
| Every write at once | 4.1 | 62.7 s |
| A: signal a commit before it is synced, and sync `settle` entries lazily | 2.05 | 39.3 s |
| B: pause between the transactions of lifts, with nothing else changed | | collapsed at 66% |
| B, with deadlines and searches that follow the disk's queue | | 17.8 s |
| The same with a steadier pause (**chosen**) | 1.0 until 98% | 14.2 s |

**A is unsafe.** The argument was that to forget a commit is to have crashed before it arrived, and 4,000 random seeds
had passed without that sync. An independent reading found two counterexamples, which are directed tests now:

- A follower's signal carries its consent. The sequencer settles, both lose power, and only the follower returns in time. It
  has forgotten, aborts its other edge, and loses the amount although it is reachable.
- The initiator and node n − 1 commit, signal and forget, while the initiator's signal is still on its way to node 1. That
  node's Poll makes n − 1 abort.

Both can be repaired, for another frame on half of the edges. But reservations alone still take 1.75 commits a hop.

**B changes no durability rule.** It bounds a node's commits for each second instead of for each hop: with a pause of 0.5 s,
4,000 nodes make at most 8,000 a second, however many lifts are open. A 12-hop lift then takes about 6 s, for its 29 serial
writes. A document, an API read, a pong or an abort ends the pause at once.

The first version collapsed. Searches no longer felt the disk, claimed most of the plan within seconds, and 15,928 lifts missed
their reveal deadline while 3,900 committed. So the initiator extends the deadline by its own pause, a reservation that is behind
its share of the deadline is written at once, and the disk's queueing delay lengthens the search's tick.

## Tuning

Simulated, with 2.3 syncs a second for each firm on one disk. The rows do not share one base.

| Change | Effect | Kept |
|---|---|---|
| No pause → 20 × the queueing delay (uniform, 1,000) | 86% at 40 s → 90% at 19.3 s | yes |
| Deadline ignores the pause → follows it (long loops, 1,000) | 34.8 → 18.0 s | yes |
| No reservation is ever urgent → urgent when behind (long loops, 1,000) | 34.0 → 18.4 s | yes |
| Claims live 0.1 → 1 s for each hop (uniform, 1,000) | 114 → 23 aborts | 1.5 s |
| The tick grows by 0 → 0.2 → 0.5 → 1 × the delay (uniform, 1,000) | 16.4, 18.0, 19.3, 20.8 s; 91, 66, 63, 61 messages for each trustline | 0.75, for the invoices' p99 |
| The delay falls with weight 0.5 → 0.15 (hubs, 2,000, live invoices) | invoice p50 78 → 10 ms | yes |
| Urgent from 50% → 70% of the deadline (the same) | invoice p99 633 → 163 ms | 80% |
| Longest pause 0.5 → 0.4 s | 1 s sooner, p99 110 → 230 to 400 ms | no |
| Longest pause 0.5 → 0.7 s | 2 s later, p99 163 → 140 ms | no |
| `settle` entries wait for two or four pauses | within noise | no |
| A node with one lift does not pause | no change under load | yes: on an idle disk with jitter, a lone lift had taken 4 s instead of 0.5 s |

Committing on a storage thread whenever the last commit took over 2 ms, so that probes never wait for a slow disk, gained
nothing on real processes: 15.6 and 14.7 s against 14.2 and 13.4 s on the engine thread. The commit "Pace the transactions of
lifts on a busy disk" has it.

Wrong guesses: that shorter writes or `O_DIRECT` would decide it; and that the 1,500 aborts of a cut-off run showed a fault.
They came from switching clearing off at the timeout.

## The cost

At first every lift that started on a congested disk had a later reveal deadline. One fault seed in 20,000 then released a short
loop after 10.6 s, against the promised 10 s. Now only loops of over 12 hops are extended, by about 1.5 s for each hop, and shorter
ones become urgent sooner. That changed the simulated time to 90% by under 0.5 s, and the invoices' p99 from 108 and 117 ms to 102
and 126 ms.

## A slower disk

With 1 sync a second for each firm in place of 2.3, the simulated network collapsed for good: 6% after 600 s, and 55,287 aborts.
The first lifts missed their deadline, the queue drained, every node forgot it, and the next attempt did the same. A tick that grows
with the square of the delay did not help, because the first half second of searches is enough to fill the queue.

| Uniform, 500 firms: syncs a second for each firm | 0.3 | 0.5 | 1 | 1.5 | 2.3 |
|---|---|---|---|---|---|
| Before: score after 100 s, or time to 90% | 2% | 18% | 72% | 57 s | 14.6 s |
| Deadlines and claims follow the peak delay, which halves in 30 s | 247 s | 142 s | 70 s | 45 s | 14.1 s |

Allowing long loops a fixed 1.5 s for each hop, in place of a multiple of the current pause, also saves their first attempt: 57 → 27 s
on long loops at 1.5 syncs. Short loops still lose theirs, which is why the time grows faster than the disk slows. A longer deadline
would avoid that, and break the 10 s release in every burst. As it is, the release is later only after a disk has queued for over 50 ms.

## The switch

`PUT /v1/clearing` wrote a new `config.toml`, which takes several disk requests. When 4,000 nodes switch at once, the invoices
of the first second wait behind them. Overwriting the value in place lowered the p99 of a 20 s burst from 980 to 352 ms (one run
each). The first second is still the worst, at 519 ms.
