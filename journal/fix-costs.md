# What the fixes of 0.4.0 cost, and how they were checked

Each file in [bugs/](bugs) has the cost of its own fix. This page has the figures of all of them together.

## Clearing on real processes

Release builds on an idle 32-core AMD EPYC VM, alternately, three runs each. `testnet run` of the shape `hubs`, with `--target-percent 99`.

| Network | Figure | 992c475 | With the fixes |
|---|---|---|---|
| 4,000 firms, 10 invoices each, seed 7231; at 7a155b2 | To 90% (s) | 12.1, 12.7, 12.6 | 12.2, 11.2, 11.2 |
| | To 99% (s) | 18.4, 18.3, 21.7 | 21.9, 18.2, 17.3 |
| | Messages (millions) | 2.00, 2.07, 2.09 | 2.12, 2.40, 2.33 |
| | Posting the backlog (s) | 3.4, 3.6, 2.9 | 3.4, 3.1, 3.1 |
| | CPU of the whole run (s) | 928, 844, 878 | 925, 901, 896 |
| The same; at 13f4298 | To 90% (s) | 11.3, 11.1, 12.0 | 12.5, 13.7, 14.4 |
| | To 99% (s) | 17.6, 18.3, 23.2 | 18.5, 22.2, 21.8 |
| | Messages (millions) | 2.22, 2.23, 2.57 | 2.15, 2.30, 2.43 |
| | Starting the nodes (s) | 11.7, 10.4, 12.2 | 13.9, 16.0, 16.8 |
| The same; at 5a138b4 | To 90% (s) | 12.7, 11.2, 13.4 | 13.2, 15.1, 13.9 |
| | To 99% (s) | 21.3, 18.0, 19.2 | 22.2, 23.9, 23.2 |
| | Messages (millions) | 2.02, 2.09, 2.05 | 2.17, 1.99, 2.18 |
| | CPU of the nodes (s) | 432, 385, 398 | 466, 510, 505 |
| The same; at 95aa2145 | To 90% (s) | 12.2, 14.6, 10.6 | 14.0, 13.2, 12.8 |
| | To 99% (s) | 20.3, 19.2, 17.3 | 23.6, 20.2, 20.1 |
| | Messages (millions) | 2.13, 2.05, 2.15 | 2.09, 2.06, 2.11 |
| | CPU of the nodes (s) | 444, 431, 394 | 491, 439, 434 |
| 1,000 firms, seed 11; at 68a4ca1 | To 90% (s) | 4.5, 5.3, 5.2 | 6.1, 4.6, 4.6 |

At 95aa2145, the median time to 90% is 1.0 s longer than before, which is within the range of 992c475. The medians of the CPU time
differ by 2%, and at 5a138b4 by a quarter. After one outage, clearing can take minutes longer ([538](bugs/538.md)).

## Invoices and imports

Two nodes on the same VM, in the same runs. The times are those of the client. Both builds end with the same balance.

| Figure | 992c475 | 5a138b4 |
|---|---|---|
| Median of 500 consecutive invoices of one firm (ms) | 2.9, 3.0, 3.2 | 2.4, 1.7, 2.0 |
| The same for the other firm (ms) | 3.7, 2.8, 3.3 | 1.9, 2.0, 1.6 |
| Import of 10,000 unpaid invoices with totals (s) | 2.16, 2.07, 2.12 | 2.55, 2.32, 2.34 |
| The same file again (s) | 0.41, 0.36, 0.37 | 0.64, 0.61, 0.59 |
| A statement that pays 1,000 of them (s) | 0.35, 0.28, 0.29 | 0.51, 0.47, 0.45 |

The cause of the lower latency is not known. This VM's syncs are fast, so the sequencer's second sync may cost more on another disk.

## Independent tests

All were made by models that had written none of the code, on real processes.

| Commit | Parts | Result |
|---|---|---|
| 992c475 | Core, clients, operator | 70 finds beyond the known list, some of them the same bug. A record of 39,902 requests under 178 faults showed no lost document, differing log, exceeded limit or split |
| 68a4ca1 | The fixes of the core, payments and imports, operator, reports and page, clearing | 37 finds, most of them caused by the fixes. A record of 84,734 requests in 20 seeds, four with mixed releases, showed none of those four faults. Its checker follows the rules of ledger version 4, but does not model unreconciled holds |
| f5cdb0c | The fixes of those finds, but for clearing | Ten finds in imports and payments, most of them caused by those fixes. Three fixes were undone, and six finds were left open |
| 36c208b | Core, clients, operator | 47 finds, most of them also in 0.3.0. Of 92 load seeds, 90 were clean, and two stopped at a lost address ([656](bugs/656.md), by inference) |
| ff8add3, eecb67b, 98f0193 | The fixes of the core and reports, payments, file readers and operator, clearing | Each test found regressions of those fixes. 16 fresh load seeds of ff8add3 were clean |
| 9b7804b | Core, clients, operator | 28 finds, nearly all of them also in 36c208b. A record of 120,115 answers under 581 faults showed no broken promise. 198 of 200 networks reached 90% |
| 182bec2, 8b9b580 | The fixes of payments, of the core and reports, and of clearing | 19 finds, of which 14 were regressions. The fix of 518 was undone. A port of the load's checker passed 9 of 10 seeds once it knew the derived holds; the tenth reported deferred set-offs beside such holds |
| 1d4f61c | The repairs of payments and of the review of holds | Two regressions that hold or refuse owed debt (2401, 2402), and none that books money wrongly. No tester has tried the fixes after that commit |
| 1f908b0 | That port of the load, which knows the derived holds | Ten fresh seeds were clean. It bounds no deferral of a set-off |
| 1f908b0 | Core, clients, operator | 31 finds, nearly all of them also in 9b7804b |
| 5067791, 7496a5d, 50c0fe99, c4e40ec8 | The fixes of those finds and of [2102](bugs/2102.md), in six tests | 33 finds, over half of them regressions. The fixes of 664, 667, 2181 and 2184 were undone. No set-off passed a queued hold in 400 pairs with slow links and faults |
| 95aa2145 | The last repairs | Nothing to undo in 23 directed and 144 random histories. Directories of all three releases and of three earlier builds of 0.4.0 opened whole, and a network with half of its nodes on 992c475 kept its checks |
| 95aa2145 | The load, with a checker that bounds deferrals | Nine of ten fresh seeds were clean, one of them in a second run after a collision of ports. The tenth reported a set-off that the node's own derived hold had deferred for 36 ms, which the checker does not model |

A second reader, a model, judged 51 changes of existing tests from 36c208b to cd65aaa: 36 as strict, 11 weaker with a reason, and 4
weaker without one. Those four have its replacements. Two reasons matter to users: the Odoo month with its original dates raises two
questions, and a cheque that clears after over 10 days raises one.

Two further readers judged the 29 changes from cd65aaa to 95aa2145: 19 as strict, 7 weaker with a reason, and 3 of the model test weaker
than their reason. Those three have the reader's replacements.

The lesson of the second and third row: every fix that added a guess (an equal amount is the deduction; a download closes its period; a link that fails
often is left out) caused a new bug in plain use.

123 of the 124 reproductions of the known list passed at 95aa2145, three of them in a second run after a collision of ports. That of
[704](bugs/704.md) gets the 409 of the fix of 701 with most of its random choices of sides; its corrected copy passed.
`cargo install --locked` from a git URL of 95aa2145 gave a program whose demo kept all five promises.
