# An independent check of the imports

All known files passed. Then 228 cases ran through the command line on fresh pairs of nodes: the known ones, and about 200 invented
ones with model-labelled debts. The bank and accounting layouts among them were written from memory, not from live exports.

| Set | Cases | Failed at first |
|---|---|---|
| First | 188 | 90 |
| Second, written after the first fixes | 40 | 20 |

Seven remained after those fixes. The second set's rate suggests that a third would find more.

| Case | Result | Why not more |
|---|---|---|
| A note `200 received 3 Jan`, which was silent | Refused, unless the row's amounts show a payment | It depends on a word list. A bare `200 on 3 Jan` still passes, because refusing every note with a number would stop most files |
| A discount of the whole amount, which was silent | The column needs confirmation. Only an aging period may equal the amount | |
| A date that only a day's first row has | The row gets the previous date and is held. The file was refused before | Other banks leave a pending row undated |
| A pending row that another file shows as booked | It stays held, and the message says that the files differ | That file may be the older one |
| A two-digit year | Refused, and the message names the year | `28/12/26` is also a date of 2028 |
| `Firm, Contact` | Refused as an unknown counterparty, as before | `Smith, Jones` is not `Smith` |
| An invoice beside its unapplied payment | Refused with that cause, as before | It could be set off before its hold |

Rule BR-CO-16 of EN 16931 was applied only to an e-invoice with a prepaid amount, so a payable amount that included an earlier balance
was posted. It now applies to all.

## Decisions

| Cause | Options | Choice |
|---|---|---|
| 25 of 32 bank layouts booked nothing | More names, or rules for unknown names | Names and a rule for identifiers came first, and 10 of the next 16 layouts still failed. An unknown column is now also judged by the words of its name, and a missing date column by its values |
| An invoice was named outside the reference | Add those columns to the reference, or search them second | Search them second. The reference is a part of a row's identity, and banks' serial numbers would have paid invoices |
| A pending row or an unsigned debit was booked | Skip it, or hold and list it | Hold and list it. A heading, a missing date or a falling balance is evidence, but no proof |
| A Sage day book was posted under its line numbers | Another branch, or layouts as data | Data: a signature, and the names that mean something else there |
| Terms such as `COD` | A list of bad terms, or of good ones | Good ones, because a gap then costs a refusal. A short bad list overrides a number, as in `DD 14 days` |
| A batch found only upper-case numbers | More probes, the books' index, or a skip scan of the ledger's index | The scan, once for each trustline and prefix. The books would have to catch up for each batch |
| A partly paid row read all of its customer's invoices | | A partial index of credits and partly paid invoices, and a filter on their allocations |

Writing the rows of a CSV statement through `serde` saved about 50 lines, but took 0.36 to 0.70 s against 0.31 s, and was undone.

## Speed

CPU seconds of a hub with 180 trustlines and 540,000 invoices, in three alternating runs at a load average of 17 to 34. The new build had
no link-time optimization.

| Request | 4d469f9 | New |
|---|---|---|
| One partly paid row for each customer | 0.01, 0.00, 0.01 | 0.04, 0.04, 0.04 |
| 30,000 invoices in batches, 15 trustlines | 0.85, 0.84, 0.84 | 0.88, 0.91, 0.82 |
| 540,000 invoices in batches, 180 trustlines | 16.3, 18.3, 18.7 | 20.0, 20.9, 17.2 |
| Preview of 10,000 invoices | 0.20, 0.17, 0.16 | 0.26, 0.30, 0.25 |
| Their import | 0.77, 0.70, 0.65 | 0.97, 0.93, 0.82 |
| Preview of their bank statement | 0.20, 0.23, 0.12 | 0.96, 0.79, 0.63 |
| Its import | 1.37, 1.20, 1.01 | 1.98, 1.94, 1.55 |

With a third of those invoices, the index and the filter took the first row from 0.23 to 0.02 s. A bank preview writes each transfer to
the store and rolls that back. Its profile is flat, with no function above 5%.

One run of `books_benchmark` with 1,500 trustlines, 600,000 invoices and phases of 2 s took at most 45 ms for a page, 1.9 s for an export
and 2.9 s for an import. The first read after the lifts took 1.6 s. Batches saved 11,000 to 39,000 invoices a second, but 5,900 with one
client and 1,000 trustlines in a batch.

One run of each build with 1,200 trustlines and 240,000 invoices, on a busy machine, separated regressions from old costs. Commit ac091a4 had no
link-time optimization. None of these was optimized afterwards.

| | 4d469f9 | ac091a4 |
|---|---|---|
| The first read after the lifts | 1.0 s | 1.1 s |
| 10,000 invoices over 15 and 1,079 trustlines | 1.9 and 2.0 s | 2.0 and 2.1 s |
| Their bank statement | 2.1 and 2.1 s | 2.6 and 3.0 s |
| Peak private memory | 75 MB | 114 MB |

## Size

`crates/books` was meant to have fewer than the 13,225 lines of 4d469f9. It had 14,300 before this check, and has 14,600. Removing copies
of the trustlines, a second look-up of documents and repeated test setup saved less than the fixes added. The word lists are not
redundant: titles, notes and statuses change with each file, so no confirmation covers them.
