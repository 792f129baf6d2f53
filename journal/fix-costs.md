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
| 1,000 firms, seed 11; at 68a4ca1 | To 90% (s) | 4.5, 5.3, 5.2 | 6.1, 4.6, 4.6 |

At 13f4298, 90% takes about 2 s longer than before, with about as many messages. The latency of a single invoice, which now waits for a second sync at the
sequencer, is not measured. Imports and bank statements have only single runs of a development build on a busy machine, in
[transfer-conservation.md](transfer-conservation.md) and [import-notes.md](import-notes.md).

## Independent tests

All were made by models that had written none of the code, on real processes.

| Commit | Parts | Result |
|---|---|---|
| 992c475 | Core, clients, operator | 70 finds beyond the known list, some of them the same bug. A record of 39,902 requests under 178 faults showed no lost document, differing log, exceeded limit or split |
| 68a4ca1 | The fixes of the core, payments and imports, operator, reports and page, clearing | 37 finds, most of them caused by the fixes. A record of 84,734 requests in 20 seeds, four with mixed releases, showed none of those four faults. Its checker follows the rules of ledger version 4, but does not model unreconciled holds |
| f5cdb0c | The fixes of those finds, but for clearing | Ten finds in imports and payments, most of them caused by those fixes. Three fixes were undone, and six finds were left open |
| 36c208b | Core, clients, operator | 47 finds, most of them also in 0.3.0. Of 92 load seeds, 90 were clean, and two stopped at a lost address ([656](bugs/656.md), by inference) |
| ff8add3, eecb67b, 98f0193 | The fixes of the core and reports, payments, file readers and operator, clearing | Each test found regressions of those fixes. 16 fresh load seeds of ff8add3 were clean. No test has tried the fixes of the last three |

The lesson of the second and third row: every fix that added a guess (an equal amount is the deduction; a download closes its period; a link that fails
often is left out) caused a new bug in plain use.

All 124 reproductions of the known list passed once at 13f4298.
