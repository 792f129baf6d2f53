# Planning before lifting

## Problem

Lifts are final. In models of the design at 40,000 firms, cancelling whatever cycle turns up ended at 69 to 90% of the
optimum, and push-relabel at 98.9 to 99.9%. A plan by smooth ranks did as well on a backlog, but never fell silent under
live invoices. The model left three questions: when a plan has converged, what it costs, and when invoices should enter it.

## Method

Unless a row says otherwise, figures are single runs of `sinbrook simulate`'s library in simulated time, so the busy
development machine does not affect them. Differences under about 10% are noise. *Messages* are per trustline. A live
score and its time count from the last invoice.

| Model | Links | Hosts |
|---|---|---|
| wide | 10 ms | A core for each node |
| fast | 0.1 ms | 32 cores for all nodes |
| busy | 0.1 ms | 125 nodes for each core; in later runs also one disk with 2.3 syncs a second for each node |
| two-core | 10 ms | 400 nodes on two cores, 0.22 ms a frame |

## The cost of the first plan

These are from real processes and from the commits named; the raw runs were not kept.

| Change | Result |
|---|---|
| A message for every change, lifts after a fixed delay (711abf9) | 4,000 firms on ten two-core machines collapsed: 0.2% after 120 s |
| Paced rounds, targets, a convergence test (8a7dccf) | First lifts at 15 s there, but lifts stopped for 20 s at a time; 84 level messages |
| Labels with the first pushes; pauses follow the queueing delay (9643865) | Half the frames |
| Suspend small excess while a node's lifts run (e7f8353) | Hubs 1,200, two-core: 81% at 90 s → 90% at 55 to 63 s; level messages 29 → 7 |
| All of these, 1,000 real firms on 8 cores | 90% after 11 to 28 s → 5.7 to 13 s on the seven shapes other than deep |

Suspending it is still needed: without it tiers 500 (busy) takes 20.3 s instead of 13.4, and uniform 800 (two-core) stands at 73%
instead of 94% after 45 s.

## Excess out of nothing

Deep-backward stopped at 92 to 99%, and so did sparse live graphs. The guess was that lifts began too early, and a
stricter test was built: any old, significant excess held all lifts through a network-wide lease. With low thresholds that
made things worse (66 to 96% when the runs timed out). A trace showed why: the plan had converged and the network was silent, and *new* excess
appeared after the lifts began. Nodes still had targets that a residual kept them from reaching. A claim hid that
residual, the node rose, and it had to push back whatever the claim released.

| Wide | Targets stay | Dropped on convergence |
|---|---|---|
| deep-backward 600 | 92% | 99.7% |
| uniform 600, 90 invoices/s, no backlog | 96.9%, 90% after 20.1 s | 99.6%, after 12.2 s |

Not pursuing a target while a claim is open fixed the same, and added nothing on top. After the fix, the lease measured
the same as the local warnings, so it is used only in small networks.

## When to start lifts

With that fixed, the test of convergence could be much looser.

| Significant excess | 3% | 30% (kept) | 100% |
|---|---|---|---|
| Score of tiers, bridges, regions and hubs 1,500, fast | 99.8 to 99.9% | 99.7 to 99.8% | 99.6 to 99.8% |
| Uniform, tiers and hubs 1,000, busy: seconds to 90% | 15.5, 15.1, 17.4 | 13.9, 14.6, 13.7 | |
| Uniform 3,200, two-core: seconds to 5% and to 90% | 25, over 80 | 15, 49 | |

With 1,000 firms (busy), no other constant moved the time to 90% by more than the noise: half the quiet time,
announcing after three steps, longer or shorter pauses, targets from age 32. Without targets for the first plan it was better there, but
tiers 4,000 was worse. A cap on suspended excess had no effect and was removed. The first lifts come after 4 to 5 s of the 15.

## An avalanche under load

With 40,000 real processes and live invoices, all lifts stopped at about 80 s, in two runs. The first guess, batches
started by mistake, was a real fault but not this one. The two-core model (uniform 4,800, 0.3 ms a frame) then stalled
without any invoice. The likely mechanism: as lifts thin out, nodes forget them and resume their excess, which stops
more lifts.

| Half-life of a node's lifts | Seconds to 90% | Score at 120 s |
|---|---|---|
| 0.3 s and 12 hop times | Not reached | 89.1% |
| 3 s and 12 hop times | 81 | 95.9% |
| The first, and 32 queueing delays | 82 | 95.8% |
| The first, and 96 queueing delays | 78 | 95.1% |

64 was kept. It changes nothing on idle hosts, and costs a live run on the busy model up to 3 s.

## 40,000 firms

Wide model, backlog, stopped after 70 s or more. Rows marked * are from d58ad2e, with 3% as significant.

| Shape | Seconds to 90% | To 99% | Score | Messages until 90% |
|---|---|---|---|---|
| hubs * | 17.1 | 42.9 | 99.8% | 174 |
| regions * | 26.4 | 62.8 | 99.8% | 159 |
| tiers | 15.2 | 30.1 | 99.5% | 132 |
| bridges | 14.2 | 52.0 | 99.3% | 113 |
| deep | 7.0 | 18.0 | 99.6% | 36 |
| deep-backward | 14.9 | 35.6 | 99.6% | 156 |

With 3%, the last four scored 0.1 to 0.25 points more, and tiers took 21.5 s to 90%. Uniform and long-loops were not
measured: their simulations had not finished after 21 minutes.

## Small networks

One in a few thousand campaign seeds missed P5, mostly at 84 to 90%. There were three causes.

- **The step.** A converged plan can take a loop of a hops for one of b if b − a ≤ (a + b) × step / gain. With a gain of 16
  that allows 15 for 17, or 88.2%, which one seed hit exactly. A gain of 32 was too slow: in 2 of 6,000 seeds, 24
  firms with a 400 ms round trip were not silent after 600 s. A gain of 20 bounds the plan at 90.5%.
- **Local convergence.** On 0.2 ms links the quiet time was 25 ms, less than the spread of the batch's start. Now any
  push renews a lease that holds all lifts. A node whose batch started seconds late, through a stale round trip, gave 60%
  and 87%; a small network therefore has no grace period.
- **Outages.** With 60 firms and eight faults that outlast the invoices, 3 of 20 runs ended under 90%. With the wait for
  a lost link, 20 of 20 end at 100%, and the backlog is cleared only when the faults are over. Large networks do not wait,
  because one of 40,000 firms is always down: 150 firms with 15 faults end at 94% or more, and 200 with 20 at 98.7% or more.

The last 15,000 seeds had no P5 miss.

## Clear at once, or wait for more invoices

A batch costs 20 to 30 planning messages almost whatever its size, because the last excess raises the whole network.
The first design took invoices in every 16 s by the wall clock, and lifted after a batch without news (f10d95e).
Shorter periods were tried with and without that wait. Each cell has the live score and the seconds to 90%, with 30 s of
invoices and 1,000 firms. The timer runs were cut off 25 s after the last invoice.

| Design | uniform, fast, 40/s | tiers, busy, 40/s | hubs, busy, 150/s | uniform, wide, 150/s, no backlog |
|---|---|---|---|---|
| Every 16 s, wait (not cut off) | | 99.1%, 23.6 | 98.9%, 28.2 | 99.3%, 36.4 |
| Every 4 s, wait | 99.8%, 6.3 | 99.5%, 7.8 | 98.3%, 12.2 | 88.9% |
| Every 1 s, wait | 99.5%, 3.1 | 97.7%, 8.1 | 96.3%, 9.8 | 95.1%, 18.8 |
| Every 4 s, lift at once | 94.0%, 8.1 | 95.8%, 6.7 | 93.6%, 9.9 | 93.5%, 19.7 |
| Every 2 s, lift at once | 89.5% | 90.2%, 17.7 | 95.5%, 9.0 | 83.5% |
| Defer until invoicing pauses (first version) | 99.6%, 4.8 | 99.6%, 4.9 | 98.7%, 9.4 | 96.4%, 13.0 |

Lifting at once breaks P5, and gains no hindsight score (97 to 98% with a backlog in either case). Short periods plan all
the time for lifts that then wait: 5 to 12 messages a second, and the hubs' backlog took 18.8 s instead of 10.4. Even the
16 s period failed with 40,000 real processes, where each batch took longer than that: 0% after 103 s.

So the planner defers invoices until none come. A node cannot see that alone, so a heartbeat says it. A flood on all
links would cost over one message each time, and a random fan-out misses nodes, each of which would start a batch. Two fixed
links for each node cost 0.3. Each of these steps followed from a measurement:

| Step | Reason |
|---|---|
| Stop lifting when deferred debt exceeds twice the remaining plan | If the last invoice came in the tail of earlier lifts, 6 of 24 runs with 20 firms ended under 90%; now none. With a factor of 1, a backlog with 500 firms and 75 invoices/s (busy) needed 27 s instead of 17 |
| Let the memory of lifts decay, with the hop time | Scraps kept the next batch suspended: 100 firms 95% → 97 to 98.5% on average. A fixed half-life of 0.25 s cost the two-core model 7 points at 45 s |
| Start no batch while any node is busy | A batch at a fixed heartbeat landed in the middle of slow backlogs |
| Wait 32 queueing delays longer while busy | The two-core model showed 81 and 47 batches started by mistake; now 5 and 0 |
| Forget lifts, or stop them, at every batch | No gain; dropped |

In a steady state of 1,000 s (tiers 1,500, wide, at the rate per firm of 150/s for 40,000), the second half cost 139
messages per invoice, against 1,563 with the 16 s period; the hindsight score was 96.8% against 96.4%. The first batches
are closer together, so the whole run cost about 420. At ten times the rate, 600 s cost 104 in the second half, with a
hindsight score of 94.6%. A lone triangle in an idle network of 1,000 firms clears in 1.9 s (fast) or 3.4 s (wide).

## Open

- With the shared disk, 90% comes 15 to 20 s after the last invoice, of which planning is 4 to 6 s. The loops among
  leftover debts are long, and their lifts are paced.
- The worst case left is a network just above the small size whose last invoice comes in the tail of a backlog: 100
  firms end at 91% or more, and at 95 to 98% on average.
- With a 400 ms round trip, 24 firms can plan for 150 s and search for 450 s, so about one campaign seed in 15,000
  is not silent in time.
