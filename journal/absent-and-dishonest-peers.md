# Absent, failing and dishonest peers in loop detection

[Batches](../docs/discovery.md#failing-and-dishonest-peers) has the rules. All figures are single runs of the simulator.

## Waits that added up

Each node waited 120 s after the failure of a link with debt, and a loop needs all of its nodes. Eight outages, 100 s apart, thus delayed a ring by 820 s.
The wait now ends when the node's plan is 120 s old, which is the same moment around the loop, and that ring clears within 130 s.

| Option | Result |
|---|---|
| No wait at all | 100 firms that start over 300 s end at 94.4% instead of 99.9%; a burst with 20 faults at 95.5% instead of about 98% |
| Waiting in steady trade too | Stops in the evening and the morning end at 93.5 and 94.3% instead of 97.2 and 99.6% |

With the wait, 100 and 2,000 firms that start over 300 s reach 90% after 292 and 322 s. 4d469f9 takes 299 and 329 s.

An abort or a refusal paused all loops of a node. Limiting only refusals to their link would not help, because a refusal aborts the lift at
every node before it. So both now suspend only the lift's own link.

## Attackers

1% of 2,000 `uniform` firms forge or drop. The score is that of the others' own optimum after 600 s, on the earlier planner and search.

| Attackers | No defence | A timed-out claim excludes its last link |
|---|---|---|
| Drop claims | 91.0%, and 85.1% with false levels and reports | 98.8% |
| Forge a claim's id | 94.2% | 98.8% |
| Report a capacity of zero | 95.9% | |
| Forge a probe's depth | 88.3% | Now refused: the lists of a probe must fit its depth |
| Drop probes | 86.3% | 88.3% on 300 firms; see [lost walks](lost-walks.md) |
| Drop postponements | 74.6% | Not solved: 75 to 97% on 300 firms |

- I first released a forged claim at once. That was worse than ignoring it (88 to 90% on 300 firms), because the walks found the same loop again and
  nobody was excluded. It now counts as lost. The link that is then excluded is a random one of that loop, which suffices.
- Excluding every link whose plan stays unlifted would cover all rows. It was not built, because honest loops of 2,047 hops take minutes too.
- Exclusion by pruning left the two ends' plans unequal after a forged amount. Ending the link's epoch resets both.
- Limiting a postponement to the planned payable broke an honest run, in which that plan had shrunk meanwhile. The two ends then pushed the difference back and forth for good.
- A false vote made honest nodes exclude each other (85.8%), because any node of the loop can have forged it. It now only releases the claim.
- A probe with a bottleneck ahead of it never yielded to other walks. A few thousand of them took minutes to simulate on 500 firms.
- False levels together with false ages and requests left 300 firms at 87.3% after 600 s. Half of those levels are negative, which now excludes the
  sender. **An attacker that sends only positive ones is not stopped by that.** Ignoring distant requests did not end the traffic.

An attacker that leaves the two ends' plans unequal acts as a source or a sink. In steady trade that strands long paths until the link's next epoch.

## The fault campaign on 320 to 400 firms

| Planner and search | Seeds | Failures |
|---|---|---|
| Earlier | 96 | 4 left a cycle, 2 missed P5, 3 were not silent |
| Present | 40 | 2 were not silent after 600 s. Both have links of 200 ms, on which a loop of 350 hops exceeds the promised time bounds |
| Present, with links of at most 30 ms | 140 | None |

On a later build, seed 1 cancelled 86.7%. Its trace has a second wave of pushes 17 s after the first, which fits two concurrent leases of 35 and 52 s
that were not aligned within 250 ms. They are now aligned in the first eighth of a lease. That seed passes since, but no fresh large seeds were run.

## Dropped probes and postponements

One seed of 300 firms with three attackers. A run stops at 90%, so the margin is unknown.

| Attackers drop | Before, at 600 s | Rule | After |
|---|---|---|---|
| Probes, in a backlog | 89.8% | Eight expired walks without a change of its plan exclude a link | 90% after 105 s |
| Probes, in trade | 36.2% | The same | 90% after 110 s |
| Postponements | 47.8% | A timed-out claim that could be postponed restarts its upstream link's epoch | 93.5% after 70 s |

Both rules were switched together. The first excluded honest links on large rivers, and [was replaced](lost-walks.md).

## False positive levels

One seed of a backlog of 300 firms with three attackers. Their levels are random and positive, and their ages are random up to 10,000.

| Attackers forge | Planner | Result |
|---|---|---|
| Levels | Unchanged | 94.3% after 5 s |
| Ages | Unchanged | 97.2% after 5 s |
| Both | Unchanged | 0% after 50 s, with 100,000 messages a second; stopped there |
| Both | Accepts a level only half of the adoption gap above its own, past the bound by time | 0% after 85 s, with 60,000 messages a second; stopped there |
| Both, with or without requests | Never adopts a distant level | 92 to 93% after 5 s |

So the false age makes honest nodes adopt the false level. But [idle groups need that adoption](level-drift.md).
Excluding a distant level was not built, because honest nodes adopt one and would then be excluded too. Bounding an age by the time
since the plan began was not tried; it would only delay the adoption.

### A rise before the adoption

A node's own rise is harder to forge than an age, so it now adopts a level only after it has risen by a part of the gap. *Honest* is a temporary patch
that starts 5% of the nodes at level 2^36, with four seeds. The other cells count the seeds that reach 90%. Most of the rest were stopped after 60 to 120 s of
computing, because they were still planning.

| Rise | Honest, to 90% | Levels and ages, backlog | Also false requests, renewals, probes, reports and heartbeats | Levels and ages, trade |
|---|---|---|---|---|
| Any | 60 to 65 s | 0 of 10 | 0 of 10 | 2 of 10 |
| A sixteenth of the gap | | 10 of 10 | 8 of 10 | |
| **An eighth** | 60 to 65 s | 10 of 10 | 7 of 10 | |
| A quarter | 65 to 70 s | 10 of 10 | | |
| The whole gap | All stopped | 10 of 10 | 10 of 10 | 2 of 10 |
| No adoption | | 10 of 10 | 9 of 10 | 1 of 10 |

With 1,500 firms, an eighth leaves two honest seeds at 65 s, and passes 3 of 4 backlogs with false levels and ages.

**Trade remains unsolved, and needs no false age.** With `plan.level = value & i64::MAX` in `Scenario::Trade` of `dishonest_minority.rs`, three of ten seeds ended
at 2 to 3%, and the others were stopped. That build required the whole gap. No committed test has this case, because it would fail; `forged_level` has a backlog, and
its negative values exclude the sender. False ages alone pass 9 of 10 seeds in trade, and false requests 6.

The probable cause is not the adoption: a firm that seems far above its neighbours can push excess that they can never return. An honest busy group looks the
same to an idle one. A fix must therefore keep honest levels close together, so that a distant one can exclude its sender.

## The blame for a lost postponement

The nodes after a dropped postponement still hold the claim, so the last one took it for lost, and excluded its honest link to the first node for 400 s.
The first node knows that the claim has returned. It now times out earlier, and its release travels upstream.

Of seeds 1 to 40 with 300 firms, 4 miss P5 instead of 12. Those four exclude no link, and end at 56 to 88%. In them, the stranded claims and the resets of their
links continue until trade ends. Forged ids of postponements miss P5 in 2 of 40 seeds, and forged amounts in none, both as before.
