# What starts a batch, and what a flood costs

## Problem

One firm's payments kept all small loops waiting past P5 ([11002](bugs/11002.md)), and links that returned over 40 s [stalled a backlog for 170 s](many-hosts.md#the-rehearsal).
A simulated day of 40,000 firms cost 773 messages per invoice, and 2,300 in its worst hour, of which floods were 18%. That workload was not available, and no day of that size was rerun.

Figures are single simulated runs, as *day score, messages per invoice*. An *office day* is `tiers --traffic-sigma 1.5` with 47 invoices per firm in 12 hours, in which 34 to 89% of the firms are online.
Its *compressed* form has 4,000 firms and four hours, so each wait costs three times the score. Another seed of the simulator moves a score by up to 0.3.

## Why a large network cost more

I expected false idle batches. Counting the kinds of batch that nodes joined showed three other causes. In each, one node decided for all, and a large network always has such a node.

| Cause | Evidence | Change |
|---|---|---|
| A node that took credit for urgent turned each heartbeat into an admission | About 1% of 1,000 nodes did, so nearly every batch was flooded twice and admitted debt | It admits only its own debt |
| A node that had missed batches started its overdue full batch | Two firms behind an absent one suffice, in a directed test. A full batch raised the planner's messages of the next minutes sevenfold | It adopts the others' schedule, and they ignore its short period |
| A node whose hold had ended locally flooded each outage | Such floods cost up to 69 messages per invoice in the evening | Nodes with a hold drop `Outage` and `Planning` |

Returning firms during a full batch were a [fourth cause](local-planning.md). The second and the fourth need absent firms that return, which fits the worst hour. That is an inference.

## Only invoices are trade

| Option | Result |
|---|---|
| Admit other changes at each node, without a flood | Not built. A stream of payments would keep the plan changing, and lift every cent |
| Reuse the idle batch | Not built. It ends the holds of the next 400 s too |
| A quiet batch with a period of at most 8 s | Not built. A morning of returns without invoices would cost 900 exact plans |
| **A quiet batch whose period grows by a quarter** | Links that return for 40 s wait at most 8 s. Endless changes cost one batch a minute |

A node with a new invoice turns a quiet batch into an ordinary one, so a flapping link cannot keep trade from starting a hold. Plan messages say whether their sender lacks a hold. A node with one then adds that link to the overlay,
which joins two groups whose few bridges it had missed (1 of 8 seeds). Two groups that both trade can still have separate batches.

## Each change in turn

| | Office day, 1,000 firms | Compressed | `batch` messages of the first |
|---|---|---|---|
| e935fa94 | 88.3, 211 | 84.7, 268 | 52 |
| Only invoices are trade, and holds end floods | 88.3, not comparable | | |
| No single node adds an admission or a full batch | 88.0, 159 | 83.0, 213 | 33 |
| Heartbeats take a tree † | 87.9, 129 | | 17 |
| Admission every 120 s after a departure | 88.3, 143 | 83.6, 160 | 17 |
| The threshold's lower bound falls with the links that are down † | 88.6, 159 | 84.6, 186 | 17 |

† These rows also contain changes of the planner or the search, so only their `batch` column is their own. The accidental admissions had earned up to 1.7 points, which the last two rows buy back.

| Other days | e935fa94 | The last row |
|---|---|---|
| Office day, `uniform`, 1,000 firms, a fresh seed | 88.5, 362 | 88.6, 280 |
| Office day, 4,000 firms and 12 hours, a fresh seed | 89.3, 256 | 89.1, 186 |
| Its worst hour; its floods | 375; 65 | 252; 20 |
| 500 firms, 30% off | 87.3, 425 | 87.7, **481** |
| 500 firms, 40% off | 71.0, 467 | **70.4**, 410 |

Days without absences were last run before the last two rows, which do not concern them. `uniform` went from 98.6, 426 to 98.5, 382, `hubs` from 97.7, 415 to 97.5, 289, and `tiers` with payments from 98.8, 283 to 98.3, 225.
Binding limits refused 1,667 invoices against 1,663. With frequent invoices too, they refused 2,570 against 2,574 on `tiers`, and **1,629** against 1,600 on `uniform`.

## The tree

Both ends of a link see that a batch has crossed on it, so pruning needs no message. That needs few starters, and 13% of the nodes started each batch. An exponential head start leaves one or two.
Each admission takes the whole overlay and builds a new tree. A node whose heartbeat is 5 s late subscribes to its other links again, which also covers a parent that sleeps or lies.

## What failed, or was not built

| Option | Result |
|---|---|
| Admission every 120 s only at the partners of a firm that left | 83.5 and 83.7 on the compressed day, and 88.2 on the other. A long loop needs all of its edges |
| Half the threshold while firms leave | 85.5, 202 on the compressed day, but 629 messages and 17 hops with 30% off |
| A full batch twice an hour | 88.1, 171 against 88.0, 159 |
| A period of 120 s | Not built. Each wait after the last invoice would take the longest 130 s |
| Idle checks that follow the plan, for [5202](bugs/5202.md) and [6301](bugs/6301.md) | Not built. They would also lead to each firm that keeps pushes, and a hub with debt on the loops would still get them |

Idle checks still cost 4 to 17 messages per invoice. In sparse trade at night they end the holds, and each batch then plans to the last cent.
