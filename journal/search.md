# Searching the plan for loops

## Problem

The plan is a circulation, and lifts cancel simple loops. The first version followed the original design: every node
searched about once a second, with a floor of a third of its own widest edges. On 1,000 firms with hubs it made 6,101
lifts of 19 hops and sent 391 probes per trustline. On two-core machines with 400 firms each it collapsed: 0.2% was
cancelled after 120 s, and 14,715 lifts aborted.

## Method

Most figures come from a scratch event harness that runs the real search and claim code on a fixed, converged plan,
with links of 5 to 15 ms. Graphs have 7.5 edges per firm and log-normal amounts (sigma 1.5). They are single runs in
simulated time, so the busy development machine does not affect them; differences under about 10% are noise, and under
the shared-CPU model about 20%. *Messages* are those of search and claim, and *hops* those of lifts, both per trustline
until 90% of the plan is cancelled. A lift hop costs as much as 25 probes on a fast machine and about 10 on the
two-core ones. The constants were tuned on uniform and hubs graphs of 2,000 and 4,000 firms.

## Result

With 1,000 real processes, messages until 90% fell from between 119 and 472 for each trustline to between 58 and 174,
together with the planner's changes. The time on idle links is set by the threshold's half-life, which trades time for cost.

## What is possible

A lift cancels width × hops and costs hops, so only the width decides its efficiency. Length matters for the number
of searches and for contention. Two trees meet after about √n probes each, which bounds the probes of a search.

A sequential program with a global floor, lowered whenever under half of the searches succeeded, gave a bound without
contention: 26 messages and 1.35 hops on uniform 4,000, 15 and 1.02 on hubs 4,000, and 50 and 1.25 on uniform 40,000.
The product is near that in messages and 1.6 to 2 times above it in hops.

## Options

Uniform 4,000 unless stated. Each row changes one thing, but the rows do not share one base.

| Change | Before → after | Kept |
|---|---|---|
| A global floor that halves each second (an oracle), all nodes searching | 2.5 → 1.8 hops, still 93 messages | as the threshold |
| The same floor by averaging over passing probes | 1.6 hops, 103 messages: as good as the oracle | yes |
| Mean interval between a node's searches 300 → 600 → 1,200 ticks | 68 → 44 → 38 messages; 1.6 → 2.0 → 3.0 hops | |
| Search rate by capacity, at equal cost in messages: constant → linear → square | 2.0 → 1.9 → 1.7 hops; the fourth power gained nothing | square |
| A third of that rate (uniform 2,000) | 36 → 26 messages, 1.8 → 2.0 hops | yes |
| Half-life 80 → 40 ticks | 6.9 → 4.5 s, 1.6 → 2.0 hops | 100 |
| Threshold starts 1 → 2 → 3 halvings below the width | 6.4 → 5.4 → 4.5 s; 30 → 31 → 35 messages | 2 |
| Probes hold the threshold up (uniform 2,000) | 39 → 35 messages, 4.3 → 6.0 s | yes, it damps storms |
| Branch only if each branch gets a budget of 6 (20 layers, loops of 20 hops) | over 500 → 74 messages; no loss on uniform | yes |
| The same with 16 and 30, for longer loops and fewer searches | 51 → 60 → 64 messages, 2.0 → 3.1 → 4.4 hops | no |
| Budget learned from claims, against a fixed 256 | 43 → 47 messages; at 40,000 firms 116 → 113 | yes, no gain measured; it spares a constant that depends on the graph |
| Wait 2 or 5 ticks for wider matches | 52 → 51 → 54 messages | no |
| Retry a failed claim with the search's other matches | 55 → 51 messages | no |
| Claims continue down to 70% of the floor | 51 → 50 messages | yes |
| Relays refuse floors far below their threshold | at equal time to 90%: 43 → 42 messages | no |
| Threshold follows the number of eligible edges | unstable: stalled at 25 to 85%, or 2.4 to 3.0 hops | no |
| Dead ends return the budget | 51 → 55 messages; only 0.2 per trustline occur | yes, no gain measured on a balanced plan |
| Also return probes at nodes whose plan has not converged (full simulator, 1,000 firms) | 44 → 91 probes by 30 s | no |
| A floor of at least a sixteenth of the origin's width | within noise | no |

Wrong guesses:
- I expected the order of lifts to matter most. The number of searches mattered more: concurrent searches find the same
  loops, and a rare search from a wide node yields several lifts.
- I expected floors near the percolation threshold and many dead ends. Floors that low in rate are far below it.

Considered and not built:
- Single walks need about one probe for each lift hop, but give loops of about √n hops that take seconds each.
- Exchanging each node's widest reachable cycle gives the exact floor. It cannot rise again after a new invoice without
  a second mechanism, and one unclearable wide cycle would block the rest.
- Holding probes so that they share frames. A busy edge carries about three probes a second, so batching three needs a
  second for each hop, by when the trees are stale.

## Long rings

On a ring of 200 every node found the same loop, and their claims blocked each other: 20 s and 1,114 messages. Now a
probe that has come 32 hops along a chain suppresses lower ids and pauses the nodes that it passes: 10 s and 11 to 31
messages. Rings of 255 failed while nodes remembered a search for 600 ticks, because nodes' ticks differ; it is now 1,000.

## Overload

Model: 400 firms on two cores, 0.36 ms for a frame and 3.4 ms for a lift hop, without batching of inputs.

| Step | Result |
|---|---|
| tick = link delay + 3 × smoothed queueing delay | Collapse on the real machines. In a lighter model, hubs stalled at 14% with queues of 30 s. |
| Late timers as samples, a squared delay, shedding by id | Uniform 1,200 still stalled at 76%: idle machines kept probing the one that was overloaded. |
| Shedding answers with `Congestion` | 90% in 27 to 30 s; 99th percentile of queueing 95 to 133 ms |
| Shed from 25 ms rather than 40 (measured with 20; uniform 2,000) | 37 → 33 s, 176 → 86 ms |
| Hold the peak delay, half-life 0.5 → 2 → 4 s (hubs 2,000) | 95 → 67 → 52 s, 1,073 → 263 → 132 ms |

Nodes with narrow edges receive almost no frames, so they saw no delay and ran ahead with very low floors. The
machines are still saturated in this model while a backlog is cleared; the gain is that little of the work is wasted.

That pacing then read the jitter of 200 ms links as overload, and 40 of 20,000 fault seeds did not finish in 600 s. So
a third of the link delay does not count, the peak is capped, and a node admits one search a second at any delay.

[congestion.md](congestion.md) later replaced most shedding. Shedding from 25 ms was too early at 40,000 firms. It dropped 14% of the probes, which at a depth of six destroys most of
each tree, and the failures raised the budgets: 390 probes for each lift. The simulated score after 110 s on two-core machines
(uniform) was 64%, and 81% with shedding from 100 ms; 200 ms made lifts abort. A budget margin of 5 in place of 3.5 added
3 to 5 points, and 7 cost 20% at 4,000 firms, so it is 4.5. A search rate that falls with the budget, a higher cap on the tick,
and other half-lives each changed under 2 points.

A hub with 10,000 links then drowned in probes: it can slow only its neighbours' searches, and three quarters of the origins are
further away. Simulated, hubs, 40,000 firms, each on its own machine, one run each:

| The hub sheds from | Its neighbours | Score after 20 s | Messages that it received |
|---|---|---|---|
| 100 ms | keep sending | 84.5% | 1.67 million |
| 25 ms | keep sending | 83.6% | 1.74 million |
| 100 ms | avoid it for half a tick | 91.0% | 1.32 million |
| 25 ms | avoid it for half a tick (**chosen**) | 96.8% | 1.06 million |

Avoiding every congested node for two ticks lost on two-core machines (hubs, 1,200 firms: 84% after 80 s instead of 93%), where
the whole host is slow and loops need the hub. So the rule applies above 2,000 links, a threshold that is a guess.

A learned tree depth feeds on itself: with branches as deep as the mean loop less 10 hops, loops on 4,000 real processes
averaged 20 hops instead of 13. The offset is now 16.

## The last cents

From a typical amount down to one cent the threshold halves 20 times. On links with a round trip of 400 ms that took over 600 s
in 2 of 10,000 fault seeds, which therefore did not fall silent. A half-life of 25 ticks after the first 7 halvings cured that,
but cost 40 to 50% more frames on 1,000 firms, and silence came no sooner there: concurrent searches cut the plan into more
loops. After 12 halvings it still cost 10 to 40%, so it applies only on links with a round trip above 100 ms.

## Giving up

Origins must stop on a cycle of over 255 hops. With a plain failure limit, 4 of 1,500 fault seeds left a cycle: all
origins gave up while one node was paused, and no plan changed afterwards. Deep probes now need an acknowledgement, so
the paused node's links leave the plan and return as new plan.

## Remembering dead ends

A node used to avoid an edge to a dead end for 150 ticks, and to report a dead end itself if it avoided all of its edges.
In a sparse plan those entries renewed each other around a loop, so a passing gap hid the loop for good. A trace of a live run
showed wide loops that were found only when the floor reached one cent, 20 s late.

| Seconds to 90%, simulated, 2,000 firms | Remembered | Only direct dead ends remembered | Not remembered (**chosen**) |
|---|---|---|---|
| `hubs`, live, shared disk | 26.5 | 20.6 | 19.4 |
| `tiers`, live, shared disk | 22.3 | 17.6 | 17.9 |
| `uniform`, live, shared disk | 21.5 | 20.3 | 18.8 |
| `regions`, backlog, shared disk | 18.7 | 18.6 | 19.3 |
| `deep-backward`, backlog, a machine for each firm | 29.4 | 25.1 (for 40 ticks) | 24.5 |

The cost is about a quarter more probes in a whole live run, mostly after 90%. Returning a budget further than one hop made
no difference, and is the simpler rule.
