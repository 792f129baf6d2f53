# Imports as statements

## The problem

Release 0.4.0 compared each export with the node, and inferred from amounts and dates which money was the same. That took
about 9,000 lines and a list of 430 lines of phrases for notes, and most known wrong-money bugs were wrong inferences.
An export now overwrites the open amounts, and every other file only lowers what is clearable.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The preview's balance | A formula in the planner, or the ledger's rules on a copy of the state | The copy. A formula would repeat the rules for set-offs, limits and credit. The copy also predicts refusals. Applying the statements was 11% of a preview's CPU |
| An unclear row of a complete export | Omit it, or refuse the file | Refuse. An omitted invoice is closed, and an omitted credit note makes credited debt clearable |
| A statement's number | Its content, the time, or both | Both. With the content alone, the exports A, B, A of one day leave B's balance. With the time alone, a repeat sends 3,000 entries: 10.7 s against 3.2 s |
| A kill in the middle | One transaction for all trustlines, or an order | The order: restrictions, invoices, and last what confirms them. The scenario test kills each import after every document |
| Payables on a two-way trustline | Refuse without them, hold the opposite debt, or stop for `--yes` | Stop, and only if that customer's debt falls. A hold would show each ordinary payment to the peer as a payment of ours |
| Factoring and direct debits | A stored list that excludes each invoice, or the trustline's set-off term | The term. It is in the log, and covers typed invoices too. It also stops set-offs in the other direction. See below for a firm that gives no answer |
| An undated row | The day of the import, or the attested day | The attested day for a complete export. Otherwise the next export of the same day could not close it |
| An older peer | Switch set-offs off and on again, or plain invoices with unreconciled holds | The holds, which the ledger turns into pending credits at the first attestation. Switching would make a typed firm's imported invoices clearable by the upgrade |
| The side of a file | A list of titles of payables, or a list of harmless words | Harmless words: the first list had missed 16 of 19 titles. A name is tolerated after a label such as `Source:`, before `report`, and beside a title of receivables. So `Dobavljači report` passes |

## A script that never answers the question on factoring

It only got a warning, so an invoice whose note assigned it was set off by default, which 0.4.0 had refused.

| Option | Why not |
|---|---|
| Refuse each attestation without the answer | Three commands attest, and an ordinary file must need nothing but the attestation |
| Exclude each invoice with a note, and release it by the answer | It needs a new cause in the ledger that yields to `Late` and to the owner's exclusions, and one entry for each invoice |
| **Switch set-offs off with a customer whose invoice has a note** | Chosen. It is what the answer does, takes one entry, precedes every attestation, and works with an older peer |

A note is any free text with a word. The answer switches set-offs on again unless the owner has changed that term since.
Factoring that no file mentions remains a limit, as it is for a typed invoice.

## A peer of 0.4.0

The source used to follow that peer's upgrade by up to 1 s, in which a typed invoice of a firm with books was clearable. It
now waits in the outbox, where it precedes any set-off. The cost: a payment for a decrease that is still queued at the
upgrade is refused, and the balance is too high until the next export. With the released binary, in 16 runs (both roles,
four ways to get a source, online or offline at the second import), nothing was set off before the upgrade, no imported
invoice before its attestation, and the balance after the next attestation was exact.

## What failed

- The kill test found that a typed account confirms a new invoice at once if its day is attested, before the credit note
  of the same file. A pending credit now covers the credit notes until they are booked.
- The first scenarios ran with clearing windows. An export that lowers an account by over 20% early closes those, so 12 of
  them showed nothing clearable, which would have hidden a wrong amount. They now suspend the windows.
- A proposal of yesterday made the preview fail after an export that had attested today.
- `417` in an export and `INV-417` in an e-invoice of the same command were posted twice, because each counted as the
  other's own row.

## Speed and memory

`examples/import_benchmark.rs`, 100,000 open items, profile `profiling`, one run each. The importing node and all its
peers shared 3 cores of a 32-core VM with a load average of 34 to 74, so the times vary by half and are upper bounds.

| 100 customers, all online | Preview | First import | Repeat | Private memory of the first import |
|---|---|---|---|---|
| First version | 6.5 s | 36.5 s | 5.4 s | 116 MB |
| Header currencies cached, fast paths for plain amounts and ISO dates, chunks of 500 | 3.1 s | 11.1 s | 3.2 s | 330 MB |
| Each chunk also waits for its commit | 3.1 s | 13.7 s | 2.5 s | 100 MB |

Parsing was 65% of the first preview, and nearly half of that searched 52 currency symbols for each column name in each
row. Chunks of 32 with a pause of 4 ms cannot submit 100,000 documents in under 12 s. Larger chunks outran the disk, and
the effects that wait for a commit then took about 2 KB a document; page-fault samples showed that, after `heaptrack` had
been too slow to be of use. The gains of the parser and of the chunks were not measured apart, except by the preview, which
submits nothing. Neither was the longest wait of other invoices with chunks of 500.

| 3,000 customers | Preview | First import | Repeat | Next week | Private memory: idle, peak |
|---|---|---|---|---|---|
| All online | 3.2 s | 18.7 s (12.1 s of CPU) | 3.2 s | 7.7 s | 69 MB, 172 MB |
| All offline, before repeats were skipped | 3.7 s | 8.0 s | 22.3 s | 16.3 s | 38 MB, 208 MB |

These runs miss the targets of 10 s, 3 s for a repeat, and 150 MB. [The next steps](import-speed.md) have their own file.
