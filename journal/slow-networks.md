# Timers in slow networks

All figures are from the simulator.

## The problem

Honest loops with slow links or disks missed P5 ([11001](bugs/11001.md), [11003](bugs/11003.md), [11004](bugs/11004.md), [11005](bugs/11005.md)). In each case a node estimated a
property of the whole loop from its own links.

| Question | The guess | The evidence that replaces it |
|---|---|---|
| Is the claim lost? | 30 s, or the node's own hop time for each edge | Renewals from the origin, which has measured the loop |
| How long will the reservation take? | The origin's disk | The sum of all slow disks, which the claim collects |
| Has the plan converged? | 256 of the node's own hop times | No node of the loop has excess or a deficit, and no flood reports an old one |
| Does the peer return every push? | Any 32 returns since the last commit | 32 returns that restore the same plan |

A lifetime that grows with the syncs of the path so far needs no renewals. But it grows downstream, and the node before a lost claim must time out first.

A flood from each lasting deficit would also show that a plan has not converged. But the victims of a liar have such deficits, and the flood would postpone its exclusion.
The claim's two flags cost no message.

No flood for an excess below a 256th of its node's plan should spare final links a wait. It helped neither of two missed seeds.

## What cannot be replaced

A liar can simulate a slow honest network behind it, so no evidence separates the two ([stalled links](stalled-links.md)). The evidence of progress therefore counts for a limited time.
That time is now measured in link delays, and lasts until 400 s after the node's own last new debt, which no third firm can forge.

These are the largest rises of a series of returns in honest rings whose bottleneck moves. The old limit was 2,000 for each unit of the step.

| Firms (step) | Round trips of 20 ms | 200 ms | 600 ms |
|---|---|---|---|
| 62 (1) | Below the limit | 2,800 | 4,200 |
| 80 (1) | 2,300 | 3,200 | 6,800 |
| 200 (4) | Below the limit | 9,700 | 29,300 |

| Rule for returned pushes | Result |
|---|---|
| The same plan in each return, alone | 4 of 16 runs still excluded a link |
| A limit that grows with the node's own round trips | None on equal links. With random round trips up to 600 ms, the nodes with fast links excluded in 6 of 16 runs |
| A limit on the speed of the rise | No difference: honest series rose by 46 to 267 levels a second for each unit of the step, and those of liars by 13 to 4,700 |
| **9,000 for each unit of the step, or 3,000 after the planning time or without a `Planning` flood** | Chosen, but with three liars among 300 firms 4 of 60 runs missed P5, where at most 1 had |
| The same, and the old rule at a node with five neighbours that have risen too | 1 of 60, and 4 of 60 once the plans of steady trade were local. A liar then raises its neighbour alone, and thousands of exclusions follow |
| The same, and the old rule at a node that could push on four links | 2 of 60 |
| **The same, and the old rule at a node with five links** | Chosen. The plan usually has other paths there. Such a node on a slow loop of dozens of hops can still exclude an honest link |

## Results

The later runs also have the changes to batches and to the planner of the same day.

| Runs that fail | Before | After |
|---|---|---|
| `honest_networks`, seeds 0 to 1,499 | 69 | 7 |
| Three of 300 firms return every push, seeds 1 to 60 | At most 1 | 0 |
| They return pushes and adapt ([515](bugs/515.md)), from seed 9,000 until a timeout | 0 of 29 | 0 of 41 |
| They keep pushes and adapt ([516](bugs/516.md)), seeds 9,000 to 9,007 | 0 of 48 | 0 of 48 |

The last two rows are too few runs to show a change of a rate near 1%. No new defence against those two attacks was built. A dense node's limit of 800 levels for each unit
of the step, instead of 2,000, passed four seeds that had missed, but its cost in honest deep graphs is not known.

| Seeds that still fail | Symptom |
|---|---|
| 140, 810, 1238 | Loops of 81 to 94 hops with unequal round trips, beside endless restarts, reach 0 to 4%. In 140 the plan had not converged; the others were not traced |
| 822, 1194 | 88%. In 1194 a loop of 7 edges wins over one of 8 |
| 866 | The plan of 91 hops does not converge, and the network is not silent |
| 253 | A reservation on 157 slow hops lasts 67 s, beyond the checker's bound for fast links |
