# Wrong answers of loop detection after faults

After the rewrite, about 1 in 1,500 campaign seeds failed, and a hub that restarted during clearing cost up to 6% of the
optimum. Each cause below comes from a frame trace. All figures are simulated, with one run each. A change shifts every
random choice, so a seed that passes afterwards proves little; the evidence is the rate on fresh seeds at the end.

## A plan made without an absent firm

When a link failed, its debtor pushed the planned payable elsewhere at once. The network converged on the optimum without
the hub and lifted it, which used up edges of the hub's loops.

| Option | Result |
|---|---|
| All firms wait for an absent one | Not built: one of 40,000 is always down |
| Both sides keep the flows of the failed link | Not built: if the firm failed with a deficit, some excess could never rest |
| The debtor alone hides the resulting excess, for up to 120 s | Chosen: it is local, and every moving excess still has a deficit |

The largest firm is killed for 20 s, at 1, 3 or 6 s, on `hubs` and `tiers`:

| Firms | Runs | Cancelled before | After | Time to 90% before | After | Time to 99% after |
|---|---|---|---|---|---|---|
| 200 | 8 | 93.9–99.7% | 99.8–100.0% | 10–20 s | 10–29 s | 31–35 s |
| 2,000 | 6 | 95.5–98.6% | 99.6–99.9% | 16–19 s | 20–34 s | 40–48 s |

The cost is the time to 90%, which now includes the outage. A firm that stays away delays its share by the full 120 s.

## Lifts while excess moves elsewhere

A node judged convergence by its own messages. In a network of a dozen firms, one premature loop is over 10% of the
optimum. There were three causes, and each remedy applies only below about 80 firms:

| Cause | Remedy |
|---|---|
| Excess climbs among a few nodes, and the others hear nothing | It starts a numbered broadcast three times in each wait |
| A link that comes up starts a batch at its two ends, while the other nodes wait for the lease | The wait starts at the lease's end, except in steady trade |
| One node pauses for up to 4 s between rounds, presumably from an old disk sample | Its planner's mean pause is at most 150 ms |

Exact termination detection was not built: it needs a reply to every push, and tells only the roots. Broadcasts up to 300
firms were not built either; by estimate they double the messages there. Every node first takes its network for tiny, so
a large one pays once: in a model of 4,000 firms the first 5% took 0.2–0.5 s longer and 0.4–1.5 more frames per trustline.
The time to 90% was 12.4, 11.8 and 13.0 s against 12.7, 12.6 and 14.7 s on `uniform`, `tiers` and `regions`. That
comparison includes other tuning of the search, so it does not isolate these changes.

## Loops that stayed for good

| Cause | Remedy |
|---|---|
| A node that waits after an abort reports a capacity of zero. The zero travels around the loop to that node, which then has nothing to correct | A node with an uncorrected report does not believe backtracks |
| A report of zero crosses the abort that restores the plan (found by reading) | The debtor reports again after each abort |
| Excess on a chain stopped after 256 pushes, also in front of an unplanned edge. A ring of 300 kept its whole debt | It stops only at a fully planned payable, and never in a tiny network |
| A node read a frame after a pause of days, took its time for the peer's clock, and backdated a reservation. The peer suspended the link | A frame that waited for over two hours restarts its connection |

The second row was the first guess for a seed whose trace fits the first row as well.

## Silence on links of 200 ms

A passing walk postponed each node's own by 60–120 s, so a small network lifted one loop every 6 s. The limit of that delay
is now proportional to the step. Scaling the whole delay was tried first, but it also starts more walks on short links.

## What remains

In 16,000 fresh seeds within a week, before the limit on the planner's pause, 7 failed: the two that led to that limit, and
five of the last three kinds below. None of 10,000 seeds past the deadlines failed. With all changes, 3 of 14,000 fresh
seeds failed: one by traffic, one by a late release, and one by a split.

The split is in the lift protocol. A relay proposed its downstream reservation and lost power. It then synced with a
duplicate of its debtor, which lacked the entry, and aborted. The original, which was the initiator, returned with the
entry and revealed 9 ms before the abort arrived.

- On links of 200 ms, restarted nodes need up to 400 s to climb 900 levels with a step of 1, and silence comes too late.
- With a disk that takes 3.6 s for each sync for eight days, nearly every lift aborts, and the retries exceed the limit on
  frames. Levels rose to 47,000 in that run.
- With such a disk a lift can be held for 18 s, probably because its timeout grows with the duration of its claim.
- In one run with a slow disk, levels rose to 278,000 within 100 s; the cause is unknown.
- A node refuses entries more than a day ahead of its clock, and reconnects without backoff.
