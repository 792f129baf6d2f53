# Firms that plan and never lift

All figures are from the simulator: 300 `uniform` firms, of which 3 attack, ten minutes of invoices, and then the 600 s of P5.

## The problem

A firm that ignores pushes is a deficit that never fills. Each new invoice's excess flows toward it, so about a dozen of its links strand the plan of 300
honest ones. The other firms missed 90% in 9 of 10 seeds, and ended at 14 to 88% ([516](bugs/516.md)). A trace showed why the timeout of dead ends did not help.
It excluded a random link of a stranded path, the plan took another path, and that restarted every timer. In 600 s it excluded one dishonest link.

No rule can name the dishonest link. An attacker can simulate a whole network behind it, with a liar somewhere inside, so each link of a stranded path looks
the same from its honest end. What remains is to take links out and look. That works because lifts only lower the total debt: progress in any short interval without
the attacker is kept, and a later lift corrects a wrong one. So the question is only which link to try first, and for how long.

Two facts favour the dishonest link without anybody's word. It carries the sum of the amounts that it strands, and it stalls again each time that it returns.

## What was tried

Attackers keep every push. Each row has 12 or 16 of the seeds on which the rule was tuned. Times are those to 90%, of which the first 200 to 260 s pass before
false batches stop delaying small amounts.

| Rule | Misses | Slowest pass |
|---|---|---|
| The stalled time adds up across epochs, and exclusions start at 15 s | 5 of 12 | 570 s |
| The same with a third of the timeout | 1 of 12 | 596 s |
| Half of the timeout, and short exclusions that grow fourfold and are forgotten | 2 of 12 | 551 s |
| The time counts in proportion to the root of the amount, with several timeouts | 0 to 3 of 12 | 595 s |
| In proportion to the amount, after 20 s of grace (**chosen**) | 0 of 16 | 376 s |
| The same with a unit of 2 or 4 median invoices instead of 8 | 0 of 16 | 511, 516 s |

The third and the last two rows also started walks at suspect links, as below. So the order matters more than the speed. Faster exclusions took up to 90 honest links out at once, and the loops without them were worse.

Fresh seeds of attackers that adapt then missed in 4 of 120 runs, for three reasons:

| Cause | Change | Effect alone, on the nine hardest runs |
|---|---|---|
| Any claim exempted a link for 400 s, also one for a cent | Only a claim for half of its plan does | 4 known misses became 2 |
| Each change of the plan reopened dead ends, and the next walk came up to a minute later | A node with a suspect link starts a walk at each check | 2 misses became 1, and passes were 25 to 185 s faster |
| A node without an estimate adopts a neighbour's false median, which gave large links the least weight | The unit is at most four times the node's own median | Not measured alone: 2 misses of 6 became 0, together with a new scheduling of batches |

## What failed

- **Exclusions during trade,** for amounts above 8 or 64 times the threshold of small amounts. Thresholds differ tenfold between nodes, so honest networks have large dead ends. With 64, they
  sent up to 34% more messages, and one took 202 s to 90% instead of 90 s. So stalls count only after the wait for small amounts, and an attacker can still delay clearing until trade pauses.
- **A least weight of 0.02** lost against the decay of the score, and one loop of small amounts stayed blocked for good.
- **Timeouts that grow with the distance from the suspect** were not built. They are exact for a naive attacker, but one that claims the largest distance moves the blame to an honest link.
- **A list of links that have committed** was not built. An attacker joins it with one cent, and many honest links of an optimum have never had a lift.

`Planning` floods are a neighbour's word, and cannot be replaced by anything better: a slow honest plan looks like an attack too. They now come only from excess that has moved for 5 s, and count for 150 s instead of 600 s.

## Results

Two sets of 20 seeds that no tuning had seen ran every variant below. In the first, all 340 runs reached 90%, in the median after 231 s and at the latest after 491 s. The second ran
on a later commit, with other changes to batches and longer idle checks, and **9 of its 340 runs missed**. I did not run one set on both commits, so the cause of that difference is unknown.

| Misses in the second set | Runs | Scores |
|---|---|---|
| Kept pushes: plain; without false batches; with forged floods | 1; 1; 3 | 88%; 85%; 78 to 87% |
| Returned pushes with forged floods | 3 | 70 to 84% |
| Released walks | 1 | 86% |

In the traced misses the score was still rising at 600 s. About 20 dishonest links stall at once, and the first exclusion comes 260 s after the last invoice, or 360 s with forged floods. On eleven hard
runs, 90 s for those floods, half of the unit and exclusions of twice the length still left 4 to 6 misses. More time must come from an earlier end of the wait for small amounts, or from scores that start in trade.

| Attackers | Variants, of 20 runs each |
|---|---|
| Keep every push; return it from just above | Plain; without false batches; with forged ids, periods, estimates and `Planning` floods, and no idle checks; honest for a third of the time; on changing links; honest with a tenth of each push; with reconnections |
| Pose as a dead end | With the forged floods |
| Report and release each walk; abort each lift | Plain |

```sh
SCORE_FIRST_SEED=9000 SCORE_SEED_COUNT=20 cargo test -p sinbrook-simulator --test simulation dishonest_planning
```

## Cost in honest networks

Commit 15a433ea against the same with the score alone, one run each. The three rows of adaptations came later. No link was excluded in the four runs whose messages I looked at by kind, which include
the three largest differences, so those come from other random choices.

| Workload | Day score | Seconds to 90% | Messages (millions) |
|---|---|---|---|
| Five hours of 500 firms: `uniform` | 95.8, 95.7 | 134, 134 | 3.05, 3.04 |
| `hubs`; with amounts by size | 93.7, 93.7; 97.5, 97.6 | 94, 99; 122, 120 | 1.85, 1.79; 3.40, 3.35 |
| `tiers` with payments and 100 faults; `uniform` with 40% off | 92.6, 93.5; 60.4, 59.9 | 88, 85; 36, 36 | 1.93, 1.84; 4.54, 5.54 |
| Ten minutes of 1,000 firms: `spatial`; `rivers`; `chains` | Within 0.1 | 84, 84; 0, 0; 90, 91 | 2.88, 3.04; 5.66, 6.33; 8.28, 8.76 |
| Backlogs of 2,000 firms: `hubs`; `spatial`; `rivers` | | 3.5, 3.4; 7.9, 8.2; 24, 24 | 2.05, 2.07; 3.24, 3.75; 5.29, 5.30 |
| `chains`; `narrow-rivers` | | 64, 61; 76, 75 | 15.6, 15.9; 12.2, 12.6 |

`narrow-rivers` fell silent after 441 s instead of 281 s.
