# Deficits that pull

## Problem

A batch has few deficits, and excess finds a low one only once the whole network has risen. That took 2 to 3 frames per trustline on `uniform`, and 7 to 15 around one hub,
which sent half of them. Half and more were requests of targets and their answers. [Earlier attempts](planner-speed.md) to let deficits fall had diverged on a first plan.

## Options

The [model](planner-cost.md), with a batch every 240 s and small excess that stops. Frames per trustline and batch, one run each.

| Option | `uniform` | `tiers` | One hub |
|---|---|---|---|
| None | 4.4 | 2.2 | 7.1 |
| Targets from an age of 256, and ages restart in each batch | 4.1 | 1.9 | 7.8 |
| Pulls, and a fall forces pushes | 6.8 | 4.0 | 5.5 |
| Pulls, and it forces none within two steps | 4.3 | 2.2 | 3.8 |
| **Pulls, and it forces none** | 2.7 | 1.3 | 0.6 |
| The deficit takes the amount without asking, and no fall forces a push | 2.4 | 1.2 | 0.5 |
| A deficit falls, and so do the nodes that lead to it | Diverges | Diverges | 9 to 27 |

A node hears only the levels of neighbours to which it can push, so a deficit often falls far below one that could push to it. Forcing that whole residual makes
more excess than the pull removes. The neighbour therefore takes a fall only down to its own push level, and the rest in the next full batch or at the end of the hold.
The bound on the plan's loss holds again from then on. Asking costs a second frame, but each end still changes only its own outflow, within its own bounds.

A peer that falls and rises in turn could trap excess, and one that pulls and pushes could keep the plan changing. One limit for each batch covers both.

## Result

Simulated days of 500 firms and 10 hours, with the options of [performance](../docs/performance.md#a-working-day) and seed 7201, which no tuning had seen. One run each, before and after.

| Day | The planner's messages per invoice | All | Lift hops | Day score |
|---|---|---|---|---|
| `uniform` | 124, 112 | 488, 464 | 10.3, 10.1 | 97.7, 97.7 |
| `tiers` with late cycles | 122, 90 | 395, 350 | 6.6, 6.5 | 98.3, **98.1** |
| `hubs` | 94, 79 | 420, 382 | 5.6, 5.5 | 97.4, **97.2** |
| `tiers` with payments | 101, 79 | 350, 316 | 5.2, 5.1 | 98.7, 99.3 |
| 30% off | 194, 151 | 547, 480 | 11.7, 11.2 | 85.9, **85.7** |
| Binding limits, the mean of three runs | 145, 133 | 1,088, 1,087 | 34.0, **35.8** | 96.3, 96.9 |
| `hub-contention` | 108, 69 | 287, 230 | 1.1, **1.3** | 99.0, 99.2 |

Binding limits refused 1,641 and 1,634 invoices. A hub whose 1,000 partners have five trustlines each went from 237 to 101 frames per trustline in 12,000 s, and sent 155,000 and 62,000 of them.

Half of the gain with 30% off has another cause. After a full batch, each firm that left raised the whole network, because its excess was deferred only while small excess stops.
Deferring it in every hold took a shorter day from 223 to 196 frames per trustline by itself, and pulls then took it to 158.

## What failed

- I expected a third fewer frames on `uniform`, as in the model. Targets nearly vanish there, but excess and deficits then wander until they meet.
- Pulls in full batches too: 22% fewer frames around one hub, and 22% more on `uniform`.
- Pulls in a first plan: a quarter more frames in the simulator, although the model had shown a gain.
- Clearing the requests of a node that falls, restarting ages in each batch, and deficits that move for 64 or 128 hops: the same or more frames.
- A node does not know its neighbour's discount for large edges, so that is off while deficits pull. The difference was within the noise.
