# The speed and memory of a complete export

The targets for 100,000 open items of 3,000 customers are 10 s, 3 s for a repeat, and 150 MB. All runs used the profile
`profiling` and `examples/import_benchmark.rs`. The node and all its peers had 3 cores of a 32-core VM, which compilers of a
higher priority also used, at a load average of 55 to 125. The same build's CPU time varied by a quarter, and wall times
say little. The peers' data was in memory.

## Where the time goes

| Thread, first import before these changes | CPU | Largest parts |
|---|---|---|
| Parser and planner | 3.2 s | Parsing 0.9 s, the ledger's rules on a copy 0.9 s |
| Engine | 6.8 s | Look-ups in SQLite 1.8 s, the rules 1.9 s, number keys 0.9 s |
| Storage | 1.9 s | About 4 rows for each invoice |
| Books, in the background | 1.1 s | The rules once more |

The floor of this design is the first two in sequence, because no document may leave before the whole file is valid: about
8 s of these cores after the changes, if the peers run elsewhere. The disk is no limit. The floor of the job is far lower:
the file has 6 MB, and an invoice needs one hash and a few rows. Getting there needs the new invoices inside the statement's
entry, with one look-up each instead of six, which is a new ledger version.

## Changes

| Change | Gain by itself |
|---|---|
| A number's key is built in one pass | 457 ns to 146 ns, equal on 5 million random numbers. The engine's 0.87 s fell to 0.16 s |
| Chunks of at most 128 documents instead of 512 | Other invoices: p50 132 ms to 35 ms, p99 270 ms to 123 ms, with the same 12.8 s |
| One thread for all files, planned documents kept encoded, empty lists of a row as one pointer | Together, the preview's peak fell from 91 MB to 64 MB without `malloc_trim`. They were not measured apart |
| The parser's collections are allocated once, and the body is read into one buffer | Together, the peak after a repeat fell from 116 MB to 94 MB |
| The books' page cache is 4 MiB instead of 32 | Not measured apart; it bounds what a catch-up adds beside an import. A rebuild of large books was not timed again |
| A repeat of a statement that is still queued issues nothing, and the check of names replays no outbox | Not measured |

The figures of this table are for 200 customers, one run each.

## What failed

- Letting one to three chunks wait for their commits at once gave 11.5 to 13.9 s, and a p50 of 58 to 144 ms for other
  invoices. The cores were the limit, so overlap gained nothing. It may gain on a disk with slow syncs.
- One thread for files was not enough. The rows' vector grew from a small block that the HTTP thread had allocated, and so
  stayed in that thread's arena: 47 MB there beside 51 MB in its own.
- The guess that the planner dominates a repeat was wrong: 1.8 of 4.9 s were the books catching up with the first import.

## A second profile

| Change | Why |
|---|---|
| Large blocks are mapped, and the heap is trimmed after a file's plan | The parser's freed memory stayed resident. This needs glibc; the releases use musl, which is not measured |
| A bank statement is planned on the thread for files | It delayed other invoices |
| An exact spelling or a buffered item ends a look-up, and announcements have an index | Each look-up in SQLite is a read transaction of its own |

| One run each, profile `profiling` | Load | First: wall, CPU, resident | Repeat: wall, CPU | Other invoices: p50, p99 |
|---|---|---|---|---|
| Export, 3,000 customers, before | 38 | 8.1 s, 10.8 s, 174 MB | 1.7 s; 180 MB | 18 ms, 31 ms |
| Export, after | 95 to 130 | 18.8 s, 12.7 s, 138 MB | 3.4 s, 2.8 s; 153 MB | |
| Bank statement of 99,000 rows, 100 customers, before | 80 | 32.3 s, 26.1 s, 320 MB | 11.0 s, 6.8 s | 28 ms, 186 ms |
| Bank statement, 3,000 customers, after | 130 | 37.8 s, 22.0 s, 252 MB | 8.6 s, 5.6 s | 15 ms, 137 ms |

The loads differ, so only the memory can be compared, and 13 MB of its gain come from other changes. What remains for a bank statement are the
look-ups, 5.9 s for the books in the background, and a report with every row.

## Results of the first profile

| Run | First import: wall, CPU | Repeat: wall, CPU | Private, resident peak | Other invoices: p50, p99 |
|---|---|---|---|---|
| 200 customers, before | 17.3 s, 12.6 s | 11.1 s, 4.0 s | 124 MB, 150 MB | 159 ms, 308 ms |
| 200, after | 14.7 s, 13.1 s | 3.4 s, 2.5 s | 94 MB, 120 MB | 52 ms, 154 ms |
| 200, before, again | 12.9 s, 11.2 s | | | 129 ms, 268 ms |
| 3,000 online, before, load 76 | 16.4 s, 13.3 s | 5.6 s, 4.9 s | 169 MB, 195 MB | |
| 3,000 online, after, load 116 | 17.8 s, 14.7 s | 3.9 s, 3.0 s | 147 MB, 173 MB | 49 ms, 128 ms |
| 3,000 offline, before | 9.5 s, 8.8 s | 5.6 s, 5.0 s | 197 MB, 222 MB | 14 ms, 90 ms |

Memory and latency improved. The first import shows no gain, and the times miss their targets here. The idle node has 58 MB
of private memory, and 25 MB of the resident memory are the program's file. Without `malloc_trim` a node keeps about 90 MB
after such an import, which the next one reuses. With all peers offline the planner still copies the outbox.
