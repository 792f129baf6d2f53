# Notices, names and absent peers

In a pilot of 12 firms, one bookkeeper got 519 set-off entries in a day for 90 invoices, and one invoice was paid in 382
parts. There was no file to book them from. Every export needed `--allow-stale` as soon as one peer was away, and a peer
that renamed itself changed the creditor of old entries. Options marked *not built* were rejected by reasoning alone.

## The notice and its number

| Option | Result |
|---|---|
| A signed entry at the end of each day | Not built. Office computers are off at midnight, and a hub would commit 3,000 more entries a day. |
| A counter at each firm | Not built. The two ends would have different numbers. |
| The date and the trustline's id | Not built. It needs no table, but a missing notice leaves no gap. |
| The trustline's id and a count of its days with set-offs | Chosen. One row for each trustline and day, updated with each set-off. |

The number has 12 digits of the id. With 8, two of a hub's 3,000 trustlines collide with a probability of 0.1%.

Today's notice still grows. If it is exported at noon, tomorrow's export either repeats the morning or skips the afternoon.
Leaving today out silently would give a new user an empty file, so the export refuses and names the day.

A lift can commit after its debt was paid, and then pays a later invoice. That later day has no set-off, but gets a
notice with the invoice and a negative amount on account. Otherwise the accounts would keep the invoice open.

## Files for accounting systems

Of the imports that we found documented, none takes a payment that is already allocated to an invoice. So each layout is
the nearest thing, with the invoice number where the person who reconciles looks for it. Sage says so outright: it refuses
`SR` and `PP`, which were the first guess. Xero's own help page could not be read, only other firms' accounts of it, and
those disagree about date formats. Dates start with the year because a refusal is better than a swapped month.

## Names

| Option | Result |
|---|---|
| A table of names in the books | Not built. The list of entries would need the books, which a test network's nodes never build. |
| The name in each stored entry | Not built. It changes the format, and every entry pays. |
| Read the profile documents through the ledger's index of documents | Chosen. One query for each trustline and kind, and no new storage. |

Journal accounts and exports use the peer's first name. The name at the time would split one balance over two accounts,
and would let a peer choose the customer account that its payments are booked to.

Statements are archived, so `verify` still accepts version 1: it applies the latest names to all entries, as that did.

## The journal in a file with a decimal comma

With hledger 1.25, and an including file that declares `commodity 1.000,00 EUR` and has a rent of `1.500 EUR`:

| The exported file has | Result |
|---|---|
| `commodity 1000.00 EUR` | A parse error. |
| That and `decimal-mark .` | The rent becomes 1.50. |
| `commodity EUR`, with or without `decimal-mark .` | The rent becomes 1.50. Any directive replaces the including file's. |
| Only `decimal-mark .` | Right. Chosen, although `check --strict` on the file alone now reports an undeclared commodity. |

## Absent peers

An export from an old disk is wrong without looking so, but a peer that is away must not block last month's statement.

| Option | Result |
|---|---|
| Always export a period that has ended | Not built. It is silently incomplete after a restore. |
| Export if the log has a later entry | Exact, and kept. Alone it fails in the main case: a peer that left during the month. |
| Compare with the books' heads | Not built. The books are `ledger.sqlite-books`, so they are put back with the ledger. |
| Record each log's length in a file outside the ledger and outside backups | Chosen. |

No local record can expose a rollback of the whole directory, so such an export still carries a warning.

A write-off announces clearing as off on that one trustline, which the peers already understood. The first plan was to
report debts of zero, which would have left the two ends with different views of one edge.
