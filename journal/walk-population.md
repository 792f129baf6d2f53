# Few fast walks

## Problem

40,000 processes on 100 machines were 40 to 46% idle until 90%, and took 55 to 80 s ([time use](time-use.md)). On one machine, 4,000 processes needed
6.3 lift hops per trustline until 99%.

## The cause

I expected late links to start batches whose period made small amounts wait. They do start them, but no amount waits without an estimate of the median
invoice, and each batch is only 2% of the messages. The machines' samples showed something else: a tenth of them lose 40 to 60% of their time to the hypervisor at
any load, and during the plateau not even the hubs' machines were busy. With such bursts (`--max-stolen-percent 58`) the simulator has the plateau too.
10,000 firms take 37 s instead of 18, and 40,000 take 49 s, the last 28 of them at a third of the earlier message rate.

The controller took each burst for a queue. A walk waited about 300 ms on such a machine, and ended there if it was new, so few walks were moving.
On one shared machine the same rule failed in the other direction: 1,500 walks among 4,000 nodes each waited 50 ms a hop, and divided the wide edges among them.

A delay is the wrong control for walks. For a given rate of hops, the fewest walks find the widest loops. So a walk no longer waits, and ends with a probability that
grows with the queues that it meets. Walks start at a steady rate, so that bounds the number of them in queues.

## Method

Single simulated runs. The planner's messages vary by a fifth between seeds, which moves the times by up to 10%.

| Name | Workload | `sinbrook simulate` |
|---|---|---|
| Machines | `hubs --amounts-by-size --firms 10000 --backlog-per-firm 8 --seed 4701` | `--firms-per-host 400 --frame-ms 0.1 --wakeup-ms 0.1 --commit-ms 0.4 --sync-ms 1 --tunnel-ms 0.1 --max-stolen-percent 58` |
| Cores | `hubs --firms 4000 --backlog-per-firm 10 --seed 9301` | `--firms-per-host 4000 --cores-per-host 32 --link-delay-ms 0.05 --frame-ms 0.04 --wakeup-ms 0.09 --commit-ms 0.25 --sync-ms 1.5` |
| Disk | The same | The same with `--syncs-per-second 20000`. It gave 12.4 s to 90% and 17.4 s to 99%, where real processes take 13 and 18 to 22 s |

## Options

| Machines | To 90% (s) | With 40 invoices a second: claims reach 90% (s), p99 (ms) |
|---|---|---|
| Before | 35.1 | 43, 254 |
| Walks wait only if the last frames had a queue, and end by their wait | 36.3 | |
| The same with a sixth of that wait, and no pause after a write | 28.6 | |
| No wait; a walk ends after 64 hop times in queues; after 16 | 26.2; 29.6 | 27, 441; 29, 309 |
| The last one with the pause after a write | | 36, 325 |
| No wait; 16 hop times plus its depth, and the disk's delay counts too | 26.7 | |
| The same, and 2 ms for each thread in the run queue | 30.3 | 29, 291 |

| Seconds to 90%, to 99%, and frames per trustline | Cores | Disk |
|---|---|---|
| Before | 11.4, 19.9, 71 | 12.4, 17.4, 80 |
| No wait, and only frames' delays end walks | | 11.3, 19.5, 88 |
| Half of the disk's delay counts too | 10.1, 20.1, 77 | 12.5, 21.9, 57 (with 8 hop times) |
| The same, and 1; 2; 8 ms for each thread in the run queue | 9.3, 14.6, 53; 8.6, 14.2, 50; 9.2, 15.0, 52 | With 2 ms: 12.0, 20.4, 51 |
| 2 ms, and a quarter of the disk's delay | | 11.7, 17.3, 54 |

I chose 1 ms and a quarter. The run queue matters because the kernel lets a node that has just woken skip it: walks then see no delay, and starve the planner and the lifts.
With it, 90% takes 1.9 hops per trustline instead of 2.6 to 3.1, which is what a central widest-first decomposition needs.

With 2,000 firms on five such machines, an intermediate build took `uniform` from 44 to 30 s, `spatial` from 52 to 38 s, and `rivers` from over 150 to 91 s.
With a machine for each firm nothing changes, because nothing is queued.

## Smaller changes, each by itself

| Change | Gain |
|---|---|
| On a busy host, the report that answers a probe waits for the link's next frame | 4 to 5% of the frames, with no more hops. On idle hosts it cost 5% of the time, so they send it at once |
| In a huge network's first 120 s, late links start no batch and nobody floods `Planning` | 1.2 to 1.6 of 26 messages per trustline. The real runs had 2.5 to 2.9 |
| Nor do small amounts wait then | Not measured alone. The real run with invoices had stopped at 91% of all that could be cleared |
| A hub pauses after a walk for its measured time per walk, divided by 0.9 | The slowest invoice of a simulated hub on 2,000 loops takes 41 ms. With a fixed pause of 8 frames it took 69 ms, and with 12 frames 42 ms |

## What failed

- Ending walks by their wait while they still waited for rounds gained nothing on the machines: a node remembers one burst for a second.
- A third of the planner's pacing delay: no change.
- A wider margin for hints, fewer reports of decreases, a narrower margin for claims, and more early walks: all within 3%.
- A claim merged with its reservation was not built. A fifth to a third of the claims fail or are lowered, and each would become an aborted lift with syncs.
  A claim and the walk's next probe now share a frame whenever they take the same link.

## Result

These runs precede deferred settlements and pulls. The simulated ones have fresh seeds (workloads 9411 and 9412, `--seed 5`).

| Before → after | To 90% (s) | To 99% (s) | Frames per trustline | Hops per trustline |
|---|---|---|---|---|
| **40,000 real processes on 100 machines**, one run | 55 to 80 → **29.7** | | | |
| The same with 150 invoices a second | About 90 → about 39, with a p99 of 303 → 238 ms | | | |
| Machines | 37.4 → 26.0 | | 27.7 → 24.2 | 1.0 → 1.1 |
| Cores | 11.9 → 9.0 | 20.7 → 14.5 | 74 → 52 | 5.5 → 3.8 |
| Disk | 12.7 → 12.0 | 18.0 → 17.7 | 82 → 55 | 6.4 → 4.1 |
| 1,200 real processes on 10 cores, three runs each, alternately | 6.9, 6.3, 6.3 → **11.6**, 4.8, 4.9 | 9.4, 9.1, 9.3 → **14.1**, 9.3, 7.9 | 68 to 75 → 60 to 67 | 6.0 to 6.4 → 4.8 to 5.2 |

The last row's CPU time fell from 97 to 71 s, but its new build also has faster turns of the engine. Other cores of that machine had a load of 180 to 400, which the run queue's length
includes. So a node on a machine that other work overloads ends more walks, which probably explains the slow run. A `uniform` day of 500 firms has a score of 98.4 for 511 messages and 10.9 hops
per invoice, against 98.4, 513 and 10.4.

## Aborts without a fault

The 13 to 20% of aborted lifts on 4,000 processes come from the harness's switch to off. Under the write pause a lift takes 3 to 7 s, so over 2,000 were open when the run reached its target. The simulated run has 2,365
aborts in its report, and no aborted or refused reservation before that switch.

## What stands in the way

- **Machines:** the slowest one passes about 2,100 frames a second, which bounds 10,000 firms at about 26 s and 40,000 at about 29 s. Over half of those frames are the planner's and the switch's. In the real run
  the slowest machine was 2 to 6% idle, and the median one 31 to 45%.
- **The switch** takes two frames per trustline; its third message rides on the plan's. If one end waited for the other's, about 0.4 frames would be saved by estimate, for one more paced hop at the start.
- **The silence** that follows 99% after minutes was not examined.
- **Disk:** a hop with no other to share them takes four syncs, so the 57,000 hops to 90% take 11 s at 20,000 syncs a second. More walks share more syncs but need more hops, and the time stays the same.

## Steady trade

The rules for idle hosts buy seconds with messages. While small amounts wait, a batch comes every four minutes, and its seconds do not matter. Most of its
first walks started within one second, crowded each other, and ran over a plan that was still changing.

Single simulated runs of three hours of `tiers` with 1,000 firms, a third of them off. Messages are probes, reports, releases, backtracks and claims per trustline.

| While small amounts wait | Messages | Day score |
|---|---|---|
| Before | 88 | 63.7 |
| First walks are spread evenly over their interval | 46 | 63.6 |
| The margins of a busy host | 57 | 63.9 |
| Walks wait 400 hops instead of 48 | 70 | 63.9 |
| An interval four times as long; no unsolicited backtracks; no unsolicited reports; answers every 200 hops | 84; 87; 83; 92 | 63.1; 63.2; 62.8; 63.8 |
| **The first two** | **41** | 64.8 |
| Those and the wait; also no unsolicited reports | 41; 40 | 63.8; 63.8 |

A day of 12 hours with office hours, which was not used for tuning, went from 348 to 188 messages, with a score of 88.1 and 88.2. That is 10.3 and 6.0 for each message of a lift.
Backlogs are unchanged, because their time to 90% [depends on the early walks](search-rules.md#what-each-rule-gains).
