# What the first plan costs, and why it stays

Single runs with workload seed 11. Frames are the planner's, per trustline. The *model* is a separate planner with the real rules of levels, in rounds
that each node takes with a probability of 0.7. It scores a plan by lifting its widest loops. *Shared* is the simulator with the hosts of [time use](time-use.md).

## Where the frames go

The goal was a third of the 27 frames of release 0.4.0. `hubs` with 4,000 firms, until 99% is lifted:

| Cause | A machine for each firm | Shared | Model | Least |
|---|---|---|---|---|
| Pushes | 4.2 | 3.2 | 3.3 | 0.7, the edges with a plan |
| Levels that nobody asked for | 3.7 | 2.7 | 3.0 | 0 |
| Requests of targets | 1.4 | 1.5 | 1.4 | 0 |
| Answers to those | 2.6 | 3.9 | 2.7 | 0 |
| Pruning; the reach | 0.08; 0 | 0.07; 0 | 0.06 | 0 |
| **Sum** | **11.9** | **11.3** | **10.5** | |
| All frames of the run | 67.5 | 54.7 | | |

The switch to clearing adds 2 frames, acknowledgements of all kinds 0.2 to 0.7, and each `Planning` flood 0.4. The sketches of sizes have no frames of their own.
With 1,200 firms no excess stops, and the sum was 12 to 20 in the simulator and 21 on real processes, by the luck of the last deficits.

In the model, the plan is worth 90% after 3.4 frames, 97% after 6.5 and 99% after 8.3. Whenever a deficit is filled, the nodes that led to it must rise
until they lead to another. So each halving of the deficits raises the whole network by one or two steps, at 0.55 frames a step. No rule below avoided that
logarithm, and the best ones reach 99% with 5 to 6 frames.

## Options in the model

Frames until the plan is silent, and its share of the optimum. The rows after the second break ties as it does.

| Option | `uniform` | `tiers` | `hubs` by size |
|---|---|---|---|
| None | 11.5, 99.59 | 13.2, 99.60 | 9.5, 99.78 |
| Ties go to the widest residual | 11.6, 99.68 | 12.8, 99.62 | 9.0, 99.75 |
| No targets, in three to five times the rounds | 8.3, 99.73 | 8.5, 99.67 | 6.9, 99.78 |
| The same, and announcements a step later | 7.5, 99.67 | 8.1, 99.60 | 6.5, 99.75 |
| The same, and a silent peer counts as rising half as fast as the node | 6.8, 99.55 | 6.8, 99.54 | 5.6, 99.58 |
| Targets from an age of 128 | 11.2, 99.73 | 12.7, 99.70 | 8.6, 99.76 |
| A larger step for small residuals | 11.2, 99.24 | 13.1, 98.87 | 8.1, 99.36 |
| Targets pass a rising neighbour by two steps | 13.3, 99.26 | | 10.0, 99.61 |
| [Pulls](pulls.md) from round 64, targets from an age of 256 | 11.4, 99.72 | 9.7, 99.65 | 6.6, 99.60 |
| No targets; deficits fall, and so do the nodes that lead to them | 9.8, 99.60 | 9.8, 99.58 | 8.9, 99.67 |
| With the old ties: no unrequested announcement | 13.9, 99.60 | 13.2, 99.59 | 9.5, 99.75 |
| With the old ties: a step of 10 | 10.8, 98.49 | 11.4, 98.33 | 8.6, 98.78 |
| With the old ties: a first level from the ratio of receivables to payables, known to the neighbours for free | 12.1, 99.77 | 9.9, 99.78 | 8.8, 99.81 |

That first level would disclose the ratio. With late targets, and without the free exchange, it saved nothing.

## The best ones in the simulator

Shared hosts. A worse or later plan costs as much in walks and lifts as it saves.

| `hubs`, 4,000 firms | Planner | All frames | Lift hops | To 90%; 99% (s) |
|---|---|---|---|---|
| Unchanged, two builds | 11.3, 11.2 | 54.7, 53.5 | 4.15, 4.06 | 28.9; 49.6 and 28.5; 48.8 |
| Widest ties and later announcements | 10.4 | 53.2 | 4.10 | 28.2; 48.8 |
| Those, and targets from an age of 1,024 | 8.5 | 54.3 | 4.10 | 27.2; 50.8 |
| Those, and four times the stopped excess | 6.7 | 89.1 | 6.98 | 25.3; 122.6 |
| Small targets from an age of 256, and a third more stopped excess | 9.5 | 51.6 | 3.99 | 27.8; 47.4 |
| Pulls after 48 hops | 13.9 | 56.3 | 4.01 | 30.5; 49.5 |

None is adopted. Late targets cost `sectors` 13% and `long-loops` 32 to 58% more frames, and widest ties cost one hub 15% more lift hops in the model. Stopping excess
from 300 firms on took 1,200 firms to 90% a seventh sooner, but the whole run needed 155 frames instead of 124.

## A plan that is cheaper to lift

A third of the edges could go either way in an optimal plan, so I expected that a lower gain for small debts would leave fewer and wider loops. Ten such weightings cut the
edges with a plan by up to 11%. The hops of a central decomposition to 90% stayed within 3% (1.66 on `uniform`), and those to 99% fell by at most 5%, or rose with the plan's loss.

## What stands in the way

The first plan is now a fifth of the frames until 99%, and a third until 90%. Half of it is the price of the last 3% of its value, without which lifts need more hops.
Exact distances to the deficits cost about one frame for each halving too, by my estimate. Deep graphs still need 40 to 225 frames, mostly answers to targets.
