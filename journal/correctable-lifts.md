# Correctable lifts replace the waits

## The problem

A lift of release 0.4.0 is final, so loop detection had to guess when the plan had converged, when trade had ended and who was absent. Its gate, flooded
waits, leases and remainder were about 1,800 lines. They still cleared only 47 to 83% of a working day's optimum, and a ring beside a triangle ended under 99%
in 336 of 700 runs with one outage or late invoice. A model had shown that lifts which a later lift can restore fix both.

All figures are single simulated runs unless a count is given, with seeds that the model had not used. They come from several commits between
the first working version and the merge, as noted. The machine was shared, so there are no wall times.

## The design

- An edge has three bounds on its outflow: the least, the one that leaves no debt, and the most. A lift shifts all three with the outflow, so the planner ignores lifts.
  The route of a running lift adds what its commit will make restorable, and takes that away if the lift stalls.
- A deferred change is the minimum of each bound and its value at the last batch. That needs no agreement between the two ends, and covers payments and
  opposite invoices, for which 0.4.0 had a separate deferred excess.
- The two ends can disagree on the bounds, for example between their cut-offs. An end that must return a push sets `is_full` until it has room again.
- A batch has a random id, not the model's counter. One forged counter would have made all later batches look old.
- Estimates move by a bounded step, once per neighbour and batch. The model's plain mean would let one liar set the threshold of the whole network. That was reasoned, not measured.

## Both designs on the same workloads

Working days of 500 firms and 10 hours. † was measured with a threshold of 0.4 instead of 0.5 times the median.

| Day | Day score: 0.4.0 → now | Messages per invoice | Hops per invoice | Restored |
|---|---|---|---|---|
| All online | 81.8 → 100.1; 98.9 † | 505 → 744 | 18.8 → 19.7 | 43% |
| Late long cycles | 83.1 → 98.1 | 339 → 665 | 9.4 → 14.9 | 38% |
| One giant hub † | 79.4 → 98.7 | 350 → 463 | 8.9 → 11.1 | 36% |
| Bank payments † | 80.5 → 98.3 | 319 → 466 | 7.2 → 10.6 | 38% |
| 30% off † (an exact solver: 91.8) | 62.5 → 90.1 | 350 → 761 | 11.3 → 14.4 | 44% |
| 40% off (an exact solver: 75.0) | 47.1 → 72.5 | 312 → 638 | 9.2 → 10.7 | 35% |

The first row's two scores show the effect of the time since the last full batch. The target of 9 hops is missed everywhere, and that of 74% by 1.5 points.

| Other workload | 0.4.0 | Now |
|---|---|---|
| Seven ring cases, 100 seeds each: runs under 99% | 34 to 72 | 0 |
| All 18 backlogs of the suite, 600 firms | 99.8% or more, silent | The same, and each is faster to 90% (by 15 to 67%) |
| Seconds to 90% with 2,000 firms: `hubs`, `spatial`, `rivers`, `chains` | 3.9, 9.5, 33, 131 | 3.5, 7.8, 24, 47 (0.1, 0.9, 3.7 and 7% restored) |
| Half of 200 firms keep restarting: seconds to 90% of the whole optimum | 652 | 373 |
| Median wait of a new cycle: 300 firms in trade; 30 idle ones; 2,000 idle ones | 1,430; 3.8; 8.4 s | 760; 0.9; 1.0 s |
| Longest such wait among the idle ones | 7.2; 50 s | 2.3; 6.4 s |

## What got worse

| | 0.4.0 | Now |
|---|---|---|
| Seconds to 90% after half an hour of trade | 12 to 38 | 79 to 124 |
| The same after a burst of 30 s among 100 firms | Under 15 | 85 |
| Planner messages per trustline when 1% of the firms are killed during a backlog | Under 1 | 108 |
| Messages per trustline while half of the firms keep restarting | 240 | 3,100 |
| Refusals where limits bind: 500 firms (three workloads) | 645, 836, 405 | 621, 826, 417 |
| The same, 100 firms at 3.8 invoices a second | 951 | 1,034 |
| Hops per invoice on those four | 29, 9, 28, 6 | 40, 17, 38, 7 |

A kill is so costly because the initiator of a stalled lift hides its deficit, and the network rises until that lift ends. Showing that deficit after the
lift's expected duration should save about two thirds. I did not try it.

## Each rule by itself

| Rule | With | Without, or with another value |
|---|---|---|
| Restores (against the same code with final lifts) | `spatial` 99.9% and 202 messages per trustline; churn 100%; hindsight in trade 99.7 to 99.9% | 99.6% and 346; `rivers` 95.8%; churn 83%; 88 to 93% |
| Walks wait 48 hops after an admission: messages and hops to 99% of `hubs`, `spatial` | 75 and 4.9; 115 and 6.3 | 95 and 6.0; 142 and 7.9, but 0.4 to 1.1 s sooner to 90% |
| Walks wait for the reach (`rivers`, to 90%) | 24.0 s | 25.7 s |
| Threshold for small amounts, on the online day: score, messages, hops | 0.4: 98.9, 794, 19.1 | 0.6: 98.2, 648, 16.9. 0.9: 96.6, 527, 15.1. I chose 0.5 |
| A threshold for excess three times as high (0.5) | | 97.7, 593, 17.5 |
| Full batches (300 firms, 3 hours) | 93.4, 544, 13.8 | 89.2, 478, 9.3 |
| A batch starts 250 ms after its first document | 1 of 13 campaign seeds that had missed P5 still does | They were chosen for missing it, so any change of timing cures some |
| The surcharge on slow links | The histories of bug 545 and of seed 2114 fall silent | Both plan for over 10 minutes |

One bug appeared only without the gate. On a ring of 300 firms, walks carried a dead end of the unfinished plan around the ring as fast as the reports that reopened it, so no
walk ever closed the loop. A walk now waits two hops at a node that a backtrack has just made a dead end.
After that change, the rings of 70 firms on 500 ms links (bug 510) reached 90% in 32 of 32 seeds; before it, the worst of 8 was at 81 to 86%.

## Liars

- **False batches** keep small amounts waiting for good. I first ended each node's wait 400 s after its own last document. At the real rates most nodes see one
  invoice in 15 minutes, so honest trade went from 544 to 1,015 messages and from 13.8 to 21.3 hops per invoice. A random walk over 64 idle nodes costs about 16 messages per invoice
  instead. So one idle check stays, although the plan was to delete it. In a tiny network one liar can swallow all such walks.
- **Returned pushes** (32 returns and a rise of 2,000 steps). As in the model, but two more things were needed. Returns from a distant peer do not count, or two honest groups
  at different levels exclude each other instead of merging. And a node that a liar has raised alone rejoins at its neighbours' level, or all others must climb to its next deficit.
- **Dead ends.** Both ends of a link time it, because a firm that swallows pushes strands a path behind it, not before it. The model's 40 to 80 s fired on honest links in three
  ways: before a lost claim had timed out, between the attempts of a failing lift, and while a slow plan was still moving elsewhere. Each exclusion restarted that plan, so it never ended.
  Hence 60 to 90 s, the exemption after a claim, and the `Planning` flood. A liar can forge that flood, which delays its exclusion by up to 600 s.
- With 1% of 300 firms swallowing every push, 6 of 10 seeds end at 62 to 88%, and with returns from just above 2 of 20 (32 and 88%). One such firm among 50 causes a miss in 0 to 2 of 10 seeds. Each liar's links are found one after the other, while earlier exclusions end.

## What failed

- A period of about 10 s for 100 firms whose limits bind: 1,029 refusals instead of 1,034, for 458 messages instead of 132. The model suggests that restores use the credit, so only a cap on them would help.
- A later dead-end deadline for links with a recent commit: 5 misses of 20 instead of 7, within the noise.
- No unsolicited backtracks while small amounts wait: 530 messages instead of 544, and the median cycle waited 515 s instead of 282.
- Three times fewer walks: 518 messages, and 680 s.

## The merged build on fresh workloads

Commit 93715ee2 and release 0.4.0, on workloads of seed 9201 that no tuning had seen. [Performance](../docs/performance.md#a-working-day) has the
eight days. Correctable lifts win each day score by 13 to 27 points, so they stay. Three results are worse than the runs above suggested:

- With binding limits for a whole day, an invoice costs 2,894 messages and 110 lift hops, against 561 and 19, for 2.5% fewer refusals. 56% of the cancelled amount
  is restored. Near limits no small amount waits, so each batch corrects the whole day again. That was not traced further.
- With 30% and 40% of the firms off, the scores are 87.1 and 68.3%, below the targets of 88 and 74%. The exact solver of the online firms gets only 88.7 and 70.7% on
  these two days. They also cost 988 and 810 messages per invoice.
- A day that is compressed to 240 s scores 38.9% on 2,000 real processes and 11.1% in the simulator, where the solver gets 82.4%. P1 to P5 hold in both, with
  30% of the firms off and 100 further kills, pauses and cuts. The batch period and the wait for small amounts do not shrink with the day, so it has about four batches, and
  I expect that their timing decides the score. The gap of 28 points is not explained. A day of 180 s with 300 firms had 78.7 against 72.9%.

A backlog of `hubs` with 20,000 firms reaches 90% in 4.5 s and 99% in 9.1 s, ends at 99.8%, and is silent after 210 s.
