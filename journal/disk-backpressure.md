# Walks on a shared disk

## Problem

With 4,000 processes on one machine, 0fa6c89 needed 25 s or more for 99% against 22 s for 4d469f9, and four of six runs never reached it. I suspected stopped
excess, the repair time, and the margins of an idle host. Switching the first and the last off changed nothing. There were two other causes.

**The walks did not see the disk.** They write nothing, so they claimed the whole plan in small amounts while their lifts waited for syncs. One run had 74,000
reservations that stayed open for over 4 s, and the oldest lasted as long as the run. With a slower disk the simulator collapsed: lifts timed out and were
planned again, and 32% was cancelled after 200 s.

**The gate opened early.** On one machine a hop counts as 2 ms, so a node that found no queue waited 48 ms for a renewal, while its neighbours' rounds waited up to
half a second. Lifts began at 0.9 s of a plan that takes 3 s, and the score ended as low as 97.6%.

## Options

Single runs of `sinbrook simulate --firms-per-host 4000 --cores-per-host 32 --link-delay-ms 0.05 --sync-ms 1 --frame-ms 0.04 --wakeup-ms 0.04 --commit-ms 0.3
--syncs-per-second N`, on `uniform` with 4,000 firms. Cells are seconds to 90% / 99%, or the score at the timeout. *q* is the disk's queueing delay. From the
third row on, a lift's writes wait 12 s at most in all. Every row has a longer least wait at the gate.

| Walks | 4,000 syncs a second | 12,000 | 25,000 |
|---|---|---|---|
| Ignore the disk | 32% at 200 s | 17.1 / 25.6 | 11.9 / 17.7 |
| Wait a tenth of the write pause | 35% at 200 s | 17.1 / 25.3 | 12.3 / 17.5 |
| The same with the limit of 12 s | 31% at 200 s | 20.2 / 34.3 | 10.4 / 13.8 |
| Wait 2 q | 18% at 60 s | 16.4 / 25.1 | 10.2 / 13.4 |
| Wait 8 q | 84% at 60 s | 13.7 / 29.2 | 10.2 / 13.5 |
| Wait a fifth of the pause, and new ones end with q / 30 ms | 79% at 60 s | 17.7 / 37.2 | 10.6 / 20.2 |
| **Wait 2 q, and any ends with (q − 10 ms) / 500 ms** | 87% at 60 s; 66 / 131 as built | 13.7 / 25.4 | 10.2 / 13.4 |

The disk is saturated in every row, so time is syncs divided by its rate. A short queue is not the goal: with few lifts, none shares a sync. Ending walks until the queue
was empty halved the lifts and took 41 s instead of 23 to 99% on `hubs`. Shorter pauses for large amounts gained at most 0.5 s to 90%, and lost 3 s or more to 99%.
At 1,500 syncs a second, 90% still takes 543 s, with planning again and again.

For the gate, a least wait of 280 ms sufficed in the simulator, but nine of twelve real runs were still under 99% at their timeout of 32 s. Five times as many hops or more worked in
all six runs, but would cost a second on idle hosts. So the wait is at least 600 ms at a node that has found any queue within 2 s. The three changes were not
measured separately on real processes.

## Result

Alternating runs of `hubs`, seeds 6231 to 6233, as in [performance](../docs/performance.md).

| | d400a2c | 4d469f9 |
|---|---|---|
| To 90% (s) | 12.8, 10.8, 12.8 | 16.0, 15.4, 16.5 |
| To 99% (s) | 19.0, 17.5, 18.2 | 22.1, 21.0, 22.6 |
| Oldest reservation (s) | 8.9, 8.8, 8.1 | 19.2, 18.8, 17.0 |
| CPU (s) | 410, 370, 394 | 362, 341, 355 |
| Burst: to 90% (s) | 12.6, 13.3, 13.2 | 12.8, 12.1, 12.3 |
| Burst: invoice p99 (ms) | 108, 131, 171 | 173, 292, 187 |

The burst's p99 was 81 to 104 ms on 0fa6c89, on another machine. The shorter pauses probably cost that.

## Three tests that depend on timing

In d400a2c, walks also waited up to 2 ms for the jitter of an idle disk. That alone failed three tests: `dropped_postponements` ended at 87.0%,
`forged_postponed_amount` at 84.8%, and `restarts_during_clearing_cause_few_planner_messages` needed 11 planner messages per trustline instead of under 1.
An idle disk should cost nothing, so that wait is gone, and the unchanged tests pass. **That repairs none of the three.** They show failures that other timings can reach.
With seeds 2 to 11 on ebaa6b1, `dropped_postponements` fails six times and `forged_postponed_amount` never.
