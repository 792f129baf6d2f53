# Reading books that are behind

## Problem
Every read first booked the new entries of all trustlines. A cut-off is one entry on each, but it pays most open invoices, so a hub's first
page waited for all of them. `hub_benchmark --open-invoice-count 530` has 3,000 trustlines and 1.6 million invoices, of which lifts cover
43% of the payables. Its first page, 3 s after the set-offs, took 19 s. Each of its 100 invoices is of another trustline.

The sweep costs about 25 s of CPU there. Half of its profile is the reading, writing and CRC of pages: the index of statuses is in the order of time,
so one trustline's invoices are all over it, and the cache had 4 MiB. The limit for a page is the 20 to 30 ms that it takes on current books.

## Design
A summary of each trustline's unbooked entries (`Backlog`) bounds the keys of the rows that they can add to each list. A list runs on the books
as they are, and names the trustlines that are on its page or whose bound reaches it. Those are booked, in doubling batches, and the list runs again.
The answer equals that of complete books, which a test compares on random logs, so no page needs a mark of staleness.

| Option | Result |
|---|---|
| Answer from the old books, and say so | Not built. A paid invoice would show as open at the one time of the day at which that changes |
| Store a set-off as a range, without a row for each invoice | Not built. Every statement and export reads those rows, and it needs a rebuild |
| An index of statuses by trustline, or by day | Not built. A page would merge 3,000 scans, or sort a whole day |
| Book the page's trustlines only | Built first: 1.3 s, because 101 trustlines still write the index |
| Apply a backlog that only finalizes in memory | Chosen for invoices. It is the trial that computes `provisional` before the cut-off |

## Gains
The hub restarts without peers, on the ledger after the cut-off and the books before it, and the requests follow one another from 3 s later.
One run each on 4 cores of a machine with a load of 50 to 90. The first column is a release build, and the others have the profile `profiling`.
The answers of all three are equal, apart from the cursor of `ageing`.

| Request | e935fa94 | Booking on demand | In memory, without the lock |
|---|---|---|---|
| The first page of invoices | 43 s (19 s in the live run) | 1,293 ms | 142 ms; 208 ms at once after the start |
| Then `status=unpaid` | Any first read waits as long | 773 ms | 1,001 ms |
| `cleared`, `holds`, `documents` | | 188 to 198 ms | 65 to 72 ms |
| One trustline's invoices; its statement | | 204; 157 ms | 71; 45 ms |
| `notices` | | 2.8 s | 2.0 s |
| `status=credited`, which needs the rest of the sweep | | 18.8 s | 12.9 s |
| `ageing` on current books | 3 to 4.9 s; 13 s with all invoices open | 3.0 s | 0.41 s |
| CPU of the whole run; peak memory | 28 s; 81 MB | 28 s; 88 MB | 17 s; 134 MB |

- A read that needs no booking takes the last commit while the sweep holds the writer. That is the gain of the third row: before, each read
  waited for a slice of the sweep and its checkpoint.
- The writer's cache grows with the file, up to 16 MiB. That is the gain of the sweep, and presumably the cost in memory.
- `ageing` read the open invoices in the order of the index, with a page for each. It now reads each trustline from its oldest open invoice on.
- The check of all pages at the start has moved from the first read to the background. Its gain was not measured apart.
- `status=unpaid` still booked each trustline whose row on the page had become paid. It now scans on, up to four times; that was not timed.

## What stands in the way
A page decodes all records and heads, and the first one reads each backlog, so it grows with the number of trustlines. `ageing`, files of all
trustlines, and the statuses `open`, `partly_paid`, `paid` and `credited` wait for the whole sweep. The sweep stops only between trustlines.

## The attention list
It planned a payment run of all overdue bills for each request, also for `/metrics`: 13 µs a bill, in a flat profile. It now keeps the result of each
supplier until its head, its connection, the settings or the day changes. With 30,000 bills of one supplier the first request takes 400 ms and the next
8 ms, like release 0.5.0. On two nodes with 3,000 and 30,000 bills, the other 42 GET routes that answered were within the noise of that release, or 6 ms.
