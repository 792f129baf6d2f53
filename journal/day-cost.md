# The cost of a working day

## Problem

With [correctable lifts](correctable-lifts.md), a day cost 9 to 22 lift hops per invoice, and 110 where limits bind. The targets are 9 hops, 750 messages and a day score of 97%.
Figures are single simulated runs of 500 firms and 10 hours, as *score, messages, hops*. Tuning used workload seed 1; [performance](../docs/performance.md#a-working-day) has seed 9201.

## The least cost

An offline model solves the exact plan every 240 s, prefers the current balances among ties, and lifts the shortest of the widest loops down to a threshold. On `uniform`:

| Policy | Score | Hops per invoice |
|---|---|---|
| One entry for each trustline that the optimum changes; no loop lift achieves that | 100 | 0.2 |
| One clearing after closing time, which every policy below includes | 0 | 2.0 |
| Threshold of a quarter of the median; of an eighth | 96.6; 98.2 | 6.4; 8.9 |
| A quarter, every 60 s; with arbitrary ties | 96.6; 97.2 | 7.4; 8.8 |
| A quarter, and hourly any whole debt | 98.1 | 7.4 |
| Binding limits, no threshold; with a restore that costs four cancels | 99.5; 94.9 | 33; 21 |

The product needs 10.9 hops for 97.7, about 1.5 times the model. Each small edge of a plan costs one loop of 16 to 25 hops, so only lifts over several loops at once could go far lower.

## Causes, and each change by itself

| Cause | Change | Before | After |
|---|---|---|---|
| Full batches lifted every cent | None at all (`uniform`) | 98.8, 762, 22.0 | 95.1, 551, 7.6 |
| | Hourly, but only whole debts; debt admitted every 240 s; threshold 0.4 | | 97.6, 480, 9.9 |
| The hold ended whenever no invoice was deferred for 70 s | Any document starts a heartbeat (`tiers`; threshold 0.4, then 0.33) | 97.7, 830, 18.5 | 97.9, 358, 6.1 |
| An idle check passed 64 trading firms about once a day | 128 nodes | 5 hops for each | Not seen |
| A local idle check passed 32 about 150 times a day | 62 nodes | 98.6, 880, 12.3 | 98.4, 513, 10.4 |
| A restarted firm pruned a debt that its peer had deferred, which trapped excess and raised the network by 12,000 levels | No bound blocks a withdrawal (30% off) | 86.0, 817, 8.5 | 86.1, 458, 8.3 |
| Each firm that left started a plan | Its excess is deferred (30% off) | 85.8, 464, 8.4 | 85.7, 396, 8.2 |
| One threshold lost 2% on `uniform`, and up to 6% on `tiers` | It grows with the estimated hops (`tiers` with payments) | 96.6, 276, 3.6 | 98.5, 346, 4.7 |
| What waits at a firm that leaves is lost | It falls with the links that are down (30% off, seed 9201) | 87.2, 477, 9.6 | 88.4, 595, 12.4 |
| An initiator hid the deficit of a broken lift for 6 s | `BrokenRoute` (planner messages per trustline after kills) | 108 | 65 |

## Binding limits

Each batch of 17 invoices was lifted to the last cent, and every tie that the planner changed became a lift. A threshold cannot replace that: many trustlines have room for only one
invoice, so the last cent decides. In the model, a threshold of a sixtieth of the median raises the refusals from 1,667 to 1,819.

| Changes in turn | Refusals (0.4.0: 1,694) | Messages | Hops |
|---|---|---|---|
| Before | 1,655 | 2,816 | 107 |
| Admission every 240 s | 1,663 | 1,380 | 60 |
| Small excess stops as without limits | 1,688 | 1,071 | 43 |
| The threshold falls after each admission | 1,680 | 1,221 | 29 |

The falling threshold still lifted each batch to the last cent. Most of the refusals that this avoids come from whole debts, so walks now take those,
and other amounts from an eighth of the usual threshold. On workload seed 1:

| Each change by itself | Score | Refusals | Messages | Hops |
|---|---|---|---|---|
| The threshold falls after each admission | 96.6 | 1,692 | 1,051 | 37.2 |
| It never falls | 91.8 | 1,807 | 453 | 10.0 |
| It falls after every 2nd; 4th; 16th admission | 95.0; 94.7; 93.8 | 1,690; 1,721; 1,740 | 797; 670; 519 | 29.9; 25.3; 18.8 |
| It falls 10 s later, and half as fast | 96.1 | 1,687 | 1,216 | 32.1 |
| Admission every 480 s | 96.3 | 1,692 | 757 | 29.6 |
| A restore costs 10 more levels | 96.0 | 1,679 | 908 | 31.4 |
| It never falls, and whole debts do not wait | 94.1 | 1,708 | 514 | 13.1 |
| The same, with a quarter of the stopped excess | 94.4 | 1,700 | 700 | 13.0 |
| The same, with the threshold divided by 2; 4; 8; 16 | 95.5; 95.6; 95.2; 95.9 | 1,685; 1,690; 1,672; 1,685 | 587; 647; 714; 803 | 17.7; 21.8; 26.3; 31.2 |

| Score, refusals, messages, hops | Falling | Divided by 2 | By 4 | By 8 (chosen) |
|---|---|---|---|---|
| `uniform`, seed 9201 | 97.4, 1,670, 1,009, 34.6 | 96.3, 1,634, 567, 16.6 | 97.2, 1,640, 648, 21.4 | 97.1, 1,672, 730, 25.2 |
| `uniform`, seed 9511 | 96.9, 1,631, 1,006, 35.4 | 95.3, 1,598, 590, 17.5 | 96.3, 1,624, 669, 22.4 | 97.3, 1,639, 717, 26.0 |
| `hubs` with a limit share of 0.8, seed 9513 | 98.6, 1,218, 888, 28.0 | 95.9, 1,250, 535, 14.8 | 97.6, 1,221, 584, 18.4 | 98.6, 1,225, 648, 22.3 |
| `tiers`, seed 9512 | 92.6, 2,671, 511, 12.5 | 94.3, 2,668, 359, 6.9 | | |
| `uniform`, seed 9531, run after the choice | 96.7, 1,781, 989, 30.3 | | | 95.9, 1,771, 673, 24.0 |

The day score ranks above hops, so I chose the largest divisor that meets 750 messages. Over five days it saves 30% of the messages and a quarter of the hops, and costs 0.4 points.
The target of 9 hops is still missed. A backlog has no hold, so its time should not change; that was not measured. The change also gives the attacks of bugs 515 and 516 another course.
Their search then met 3 misses in about 210 seeds, where it had needed about 640 for 2. That may be chance or a loss, and was not measured further.

With 6 to 65 times the rate, even the exact model refuses up to 10% more than 0.4.0: restores concentrate the cancellations on fewer trustlines. There, every batch admits debt and a restore costs six cancels.
Refusals against 0.4.0 on nine such workloads: −4.2, −2.7, −1.5, −0.9, −0.5, −0.1, +1.5, +4.3 and +8.3%. The last has a limit share of 0.9, and misses the target of 5%. The day score
there falls by about 5 points, to between 86 and 92%. All nine were used for tuning.

## Absent firms

Over four seeds, 30% off scores 84.7 to 88.5 (mean 87.2), and the exact solver of the online firms 87.5 to 89.9 (88.6). With 40% off it is 70.5 to 76.6 (72.4), against 70.7 to 77.0 (72.9).
The model's script for office hours, applied to one of these graphs, gives the solver 89.8 and 76.2 against our generator's 88.1 and 77.0. So the days are alike, and the targets of 88 and 74% are at what any online solver gets.

## Size

`tiers` with 8,000 firms (seed 9301, 167,000 invoices) scores 97.1 for 606 messages and 7.2 hops, against 98.4, 419 and 7.0 with 500 firms and late cycles. Its median new cycle waits 667 s.
With a fixed threshold of 0.4, `uniform` went from 97.6, 480 and 9.9 with 500 firms to 97.1, 609 and 13.0 with 2,000.
With the final threshold and 6,000 firms (seed 9301) it has 97.0, 977 and 18.0, and misses both cost targets.

Two hours of `tiers` with 40,000 firms (9f61b21f, seed 9501, 166,680 invoices) cost 517 messages and 8.7 hops per invoice, and loops had 30 hops. P1 to P5 held, 90% followed the last invoice
by 77 s, and silence by 203 s. The score was 86.6. What waits at closing time should be a larger share of so short a day, and its hops are probably lower than a whole day's, so
neither figure settles its target. The run took 30 CPU minutes and 9.9 GB.

## What failed

- A dearer restore on ordinary days saves 0.7 to 1.2 hops and loses as many points. A higher threshold does the same.
- Walks that wait 10 s for the plan, or a falling threshold on ordinary days: within 0.4 hops.
- A higher gain for debts near their limits (model): no fewer refusals at the specification's rates, and about half as much as the dearer restore at high ones.
- A period of 20 s for frequent invoices: 2% fewer refusals for twice the messages.
- A `Release` in place of `BrokenRoute` needs an acknowledgement, so it closed the connections to paused firms and changed how lifts age.

## What got worse

Small loops have no longest wait ([bug 6301](bugs/6301.md)). Among 200 busy firms an invoice costs 4.1 hops, where the test's bound was 4.0 and is now 4.5.
With binding limits, 0.1 to 4.0% of one batch stays held (mean 1.0), where each of the same 12 seeds was under 2%.

## Silence after a backlog

Three of the 18 backlogs of `testnet suite --firms 20000 --seed 9502`, at b8b4ef77. All promises held. The other shapes, and 40,000 firms, were not run to their end.

| Workload | To 90% (s) | To 99% (s) | Score | Silent after (s) |
|---|---|---|---|---|
| `hubs` | 5.0 | 9.8 | 99.83 | 192 |
| `tiers` | 5.2 | 11.6 | 99.69 | 191 |
| `uniform` | 5.5 | 10.3 | 99.75 | 231 |

`hubs` and `uniform` send about a third of their messages after 121 s, which gains them 0.15 and 0.06 points.
