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
| 1,000 firms, seed 11; at 68a4ca1 | To 90% (s) | 4.5, 5.3, 5.2 | 6.1, 4.6, 4.6 |

Clearing takes about as long as before, with 6 to 16% more messages. The latency of a single invoice, which now waits for a second sync at the
sequencer, is not measured. Imports and bank statements have only single runs of a development build on a busy machine, in
[transfer-conservation.md](transfer-conservation.md) and [import-notes.md](import-notes.md).

## Independent tests

All were made by models that had written none of the code, on real processes.

| Commit | Parts | Result |
|---|---|---|
| 992c475 | Core, clients, operator | 70 finds beyond the known list, some of them the same bug. A record of 39,902 requests under 178 faults showed no lost document, differing log, exceeded limit or split |
| 68a4ca1 | The fixes of the core, payments and imports, operator, reports and page, clearing | 37 finds, most of them caused by the fixes. A record of 84,734 requests in 20 seeds, four with mixed releases, showed none of those four faults. Its checker follows the rules of ledger version 4, but does not model unreconciled holds |
| f5cdb0c | The fixes of those finds, but for clearing | Ten finds in imports and payments, most of them caused by those fixes. Three fixes were undone, and six finds are open |

The lesson of the last two rows: every fix that added a guess (an equal amount is the deduction; a download closes its period; a link that fails
often is left out) caused a new bug in plain use.

All 124 reproductions of the known list passed once at 7a155b2.
