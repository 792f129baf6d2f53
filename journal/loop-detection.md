# One planner, one search and one congestion controller

## Problem

Commit 827700f ended at 58 to 84% on local trade, and at 84 to 86% when firms started one by one. At 23 invoices a second
it spent 4,795 messages on each. One firm could stop all clearing with heartbeats, and probes carried exact balances.
Three prototypes each solved one part:

| Prototype | Result | Failure |
|---|---|---|
| Plain walks on deep graphs, trees elsewhere | 99.2% on 4,000 spatial firms | Two searches; 96.6% on `uniform`; no ring of 1,000 |
| Walks with hints about other walks | A third of the frames to 99% | Fixed timers, no validation, left the smallest amounts |
| Incremental push and pull without a lease | 120 to 565 messages per invoice | 84 to 96% on a backlog |

## Method

Two scratch models were used. One runs only the planner, in rounds. The other runs this crate with 10 ms links, where a lift
hop is a delay and five frames. Its *shared* variant puts 400 nodes on a host with 3,850 frames a second. Figures are single
runs in simulated time, with 4,000 firms unless stated, and differences under about 15% are noise. *Frames* and *hops* are per
trustline. The rows of a table do not share one base, because the design changed between them.

## The planner

| Option | Result | Kept |
|---|---|---|
| Deficits pull and lower their level | Diverged when both ends moved at once. With a random delay, 190 frames on `uniform` against 16 | No |
| No announcements; a stale push comes back | The same frames to 0.3% imbalance, but 95 s to the end against 10 | No |
| Announce only to neighbours near their push level | A steady batch on `tiers`: 27.5 → 9.0 frames | Yes |
| Targets | The same batch: 142 → 7 s and 10.2 → 6.6 frames. `spatial` 2,000: 123 → 20 s | Yes |
| Ask only blocking neighbours to rise | 13.0 → 11.0 frames on `uniform` | Yes |
| Targets without a cap | The overshoot tripled the frames on `spatial` | No |
| Split horizon: offer a neighbour the level that it would allow | No gain; cycles of more than two nodes limit the rise | No |
| Rise to the second-best residual | 8% fewer frames on `deep`, but levels ten times as high | No |
| A step of 10 | 30 to 40% fewer frames, and 0.6 to 2% of the optimum | No |
| Suspend excess while lifts run | Stalled at 93.5%: a small imbalance strands a very long path | No |
| A node with a deficit starts no lift | `deep`: 94.0 → over 99%. Its top core is quiet until the excess has come back | Yes |
| Count a neighbour that returns pushes as rising | With 1% of 500 firms reporting level 0: 88.6% after 600 s → 95% after 9 s | Yes, from the 17th push. At the first it mistook crossing messages, and broke P5 in the campaign |
| Stop after 256 pushes along a bare chain | A ring of 2,047 unequal debts: about 1,600 → 850 frames | Yes |

The component labels are gone. They cost 3 to 37 frames on the graphs where they prune nothing, were never redrawn, and gave
every firm a flood. Without them `deep` needs about 95 frames instead of 22 to 36. That is a real loss on one shape.

## The search

I expected walks to need no threshold. The first ones took 20 to 30 s to 90%, with 3 to 7 hops; the trees took 8 s and 2.

| Option | Result on `uniform` | Kept |
|---|---|---|
| Take the smallest sufficient edge | 2.7 → 3.2 hops | No |
| Average the least capacity over walks | Pinned at the percolation threshold (57 s), or collapsed (7 to 13 hops) | No |
| A least capacity that halves by a global clock, all nodes starting walks | Gridlock: no path grew long enough to close | No |
| Few walks that continue at once after a loop | 8 s of search, 2.3 hops | Yes |
| Hints | Loops of 44 → 22 hops; 20 → 13 s; 69 → 62 frames to 99% | Yes |
| One, two or three hint frames for each hop | Within noise | One |
| 16 → 32 tags | 83 → 67 frames to 99%. On `tiers`, 96 saved another 2 s | 64 |
| A walk's load expires | 6.7 → 4.7 hops to 99% | Yes |
| Pass a blocking walk at any node, not only on chains | 67 → 80 frames | No |
| Lift the loop's whole bottleneck, not the walk's load | The distributor needed 15,242 lifts for 2,700 loops without it | Yes |

Small walks were the main waste. These rules against them were compared on `spatial` 2,000:

| Rule | Score after 100 s |
|---|---|
| None | 63% |
| Raise a walk after 24 wide edges | 69% |
| Raise it toward the node's last claim | 67% |
| End it where it meets a much larger walk (**chosen**) | 97% after 86 s |

On a ring of 2,047, a rule by depth let no walk finish. Random ids worked for equal debts, but one run with unequal debts cleared
nothing. With priority for the older walk, 12 of 12 runs finished within 430 s.

## Congestion control

Shared hosts, `hubs`. Work waits inside the node for a multiple of its queueing delay, so no load is reported.

| Change | To 90% | 99th percentile of queueing |
|---|---|---|
| Gain 4, 16, 48 | 84, 86, 82 s | 117, 63, 55 ms |
| Idle timers assume that queues drain | 51 s | 183 ms |
| Gain 48, at most 2 s instead of 1 s | 51 s | 64 ms |

The plan had been finished after 17 s, and the hosts idled until 36 s, because the wait and the first walks were timed by the
delay that planning itself had caused.

## Not solved

- **Rivers:** 8,000 firms in towns along a river stood at 84% after 600 s (773fae4). Large walks end the small ones in the shared
  corridor, so about six long loops close each second. Sparing deep, old or a random 2% of walks made 2,000 such firms slower.
- **Dropped claims:** with 1% of firms dropping them, the others reached 86 to 93%. The plan would have to leave out such a link.
- **Pushes are exact.** Planning in rounded units leaves plan without debt behind it, which could hide small cycles. It was not built.
- **Large hubs:** the full simulator stands at 79% after 50 s on `hubs` with 40,000 firms, where trees reached 90% in 13 s. With 14,000
  firms it has 69% after 16 s, and the model 90% after 14 s, so the model misses the cause. Exempting hubs from the priority rule
  changed nothing in the model. Letting a delayed round move more walks changed nothing in the simulator.
- Each rule above was measured when it was added. They were not switched off in turn on the final code.
