# An attested day that nothing supports

## The problem

A posted day ends each pending credit and each cap that it covers, because the owner attests that the source has that money. On real
nodes, flows that the manual suggested made this false without the owner noticing:

| Flow | Result before |
|---|---|
| `bank`, an invoice of 1,000 with 600 open, and two daily statements without its payment | 1,200 clearable, where the files left 800 |
| An upgrade from 0.4.0 with import holds of 300 and 80, and then daily statements | Both were clearable after the second posted day |

The code showed a third: with `typed`, the 0.4.0 habit of `bank-statement` and then `import --posted-through` ended the listed credits
unbooked. In the other order it skipped them as `already_saved`.

## Options

They were compared by reasoning and by the scenarios, and not by a model.

| Option | Why not, or why |
|---|---|
| Without `books`, a cap never ends | Payments lower a cap too, so the one that explains it would be deducted twice for good. So would a set-off that the file has booked, since only a statement has S |
| With `typed`, each bank credit is a question | A firm that types its payments would dismiss every row by hand, and a change to `bank` could no longer book them |
| A warning, or a stop for `--yes` | A daily script ignores the first, and one old row would stop all customers' days |
| Book or end news by matching amounts | That is the design of 0.4.0, in which a wrong match moved money |
| Ask if no entry at all can be that money | The first choice. Any unnamed payment then let the day end the news (bug 5101) |
| **Ask about what the booked amounts do not cover** | Chosen. Each cent covers news once, if its date and its invoices allow that. A wrong match only adds or omits a question. It needs no new entry type |

## What it costs and leaves

- A payer that names the wrong invoice now causes a question, which the owner dismisses (the scenario of bugs 229 and 664).
- Other money that covers the amount, or a set-off that the file may have booked, still lets the day end the news. A true attestation has the same inputs.
- Each posted day reads the open invoices of an account once more. That was not timed.

## Found by the same test

- An unmarked list of payables posted a supplier's invoice as this firm's claim on it. The log has that invoice's number and amount, so
  the import now stops.
- A filtered export closed all other customers' invoices, and each then needed its debtor's approval. It stops if at least five debtors,
  and most of them, have no row. A threshold of invoices would have stopped a small firm whose one large customer has paid.
- A credit note that was pending under `books` was lost by a change to `bank`, and could not be issued again. Booking it during the
  change would need its number, of which the log has only the key, so the change is refused until an export has it or it is dismissed.
