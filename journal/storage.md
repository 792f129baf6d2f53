# Storage: the cost of a commit

## Problem
A lift commits a few times at every hop, and each commit is tiny: one entry, one trustline record, one lift record.
Test networks run thousands of nodes on one disk, so the disk's commit rate bounds the clearing rate. A hub has the
opposite load: batches of 1,000 invoices over 3,000 trustlines, at 10,000 a second or more.

All figures come from a 32-core virtual machine with one virtio disk and ext4 without a journal. **Others were compiling
on it throughout**, so only figures from the same table compare, and differences under 15% are noise. The benchmark is
`cargo run --profile profiling -p sinbrook-node --example commit_benchmark -- DIRECTORY 200 15 1 200`, and
`1 3000 1000 100` for the hub. The commit "Add switches that compare storage designs" has every variant.

## Roofline
200 processes of a C loop that writes and syncs, two runs each:

| Pattern | Syncs/s | CPU per sync | Disk requests per sync |
|---|---|---|---|
| Append 600 B, `fdatasync` | 18,400; 13,600 | 440; 600 µs | 2.55 |
| Overwrite 600 B, `fdatasync` | 22,900; 22,000 | 300; 330 µs | 2.2 |
| Overwrite 600 B, `fsync` | 23,200; 17,900 | 300; 390 µs | 2.2 |
| Overwrite 512 B, `O_DIRECT` and `O_DSYNC` | 25,000; 24,000 | 270; 290 µs | 2.2 |
| Overwrite 16 KiB, `fdatasync` | 23,600; 21,500 | 280; 290 µs | 2.2 |

The limit is about 23,000 commits/s, and it counts requests, not bytes. The first guess, that writing one block in place
of five would decide the result, was wrong: growing the file and scattered checkpoint writes are what cost. The sync
alone takes 300 µs of CPU under this contention, so SQLite's own work (12 `pwrite` and 6 `fcntl` calls) looked small
beside it. See "The log in front" for why that was wrong.

## Small commits, 200 processes
Each row adds to the one above, unless it says "only". Requests include creating the ledgers.

| Variant | Commits/s | CPU per commit | Requests per commit |
|---|---|---|---|
| SQLite's defaults: 4 KiB pages, 4 MB WAL, `synchronous=FULL` | 9,200; 8,800 | 690; 640 µs | 3.5 |
| Only 1 KiB pages | 9,200; 10,200 | 820; 540 µs | 3.6 |
| Only `fdatasync` | 8,400; 10,600 | 760; 490 µs | 3.4 |
| WAL reused after 512 KiB | 11,100; 10,200 | 540; 550 µs | 3.2 |
| + WAL filled with zeros at creation | 11,800; 12,700 | 490; 470 µs | 2.9 |
| + 1 KiB pages | 13,800; 16,300 | 520; 440 µs | 2.6 |
| + `fdatasync` | 13,000; 17,000 | 580; 410 µs | 2.6 |
| + 1 MiB WAL (**chosen**) | 14,700; 17,400 | 480; 380 µs | 2.5 |
| Only a 64 KiB log in front of SQLite | 16,400; 19,200 | 400; 330 µs | 2.5 |

The final code against the defaults, alternately: 13,800, 17,200 and 18,000 against 10,000, 11,200 and 9,000 commits/s.
Creating a ledger takes 1 to 2 ms of the machine's time in place of 0.6, and 1.1 MB of disk.

On ext4 *with* a journal (a loop device), as users have it:

| Variant | 200 processes | 4 processes |
|---|---|---|
| Defaults | 5,800; 9,200 | 3,000; 2,700 |
| 1 KiB pages, 1 MiB WAL | 10,000; 10,600 | 3,200; 3,700 |
| + zeros | 12,900; 11,200 | 4,300; 3,800 |
| + `fdatasync` (**chosen**) | 10,600; 11,100 | 5,100; 5,900 |
| Log in front | 13,800; 13,100 | 6,800; 6,800 |

`fdatasync` gains nothing on a saturated disk, where processes share each journal commit, and 20 to 50% on a quiet one.

## The log in front: first rejected, then chosen
The prototype appended each batch with a checksum to a preallocated file, synced it, and moved the batches to SQLite
when the file was full. In the tables above it gains only 10 to 30% over tuned SQLite, for a second format and an
overlay in every reader, so it was rejected.

That was the wrong benchmark. With 32 cores the disk is the limit, but test machines run 400 nodes on 2 cores, where CPU
time is. A profile of a real run put the storage thread at 20% of all CPU time, a third of it in SQLite's own code, which
runs on cold caches. Again with 280 processes on 2 cores (`taskset`), alternately:

| | SQLite alone | Log in front |
|---|---|---|
| Prototype: commits/s | 12,800; 14,700; 13,700; 14,500 | 21,600; 30,500; 26,100; 34,200 |
| Prototype: CPU per commit | 148; 128; 137; 130 µs | 86; 60; 70; 54 µs |
| Product: CPU per commit, while others saturated the disk | 193; 209; 160 µs | 124; 110; 167 µs |
| `testnet run`, 280 firms of the hubs shape: time to 90% | 9.6; 8.3; 8.1 s | 6.5; 7.3; 6.5 s |
| The same: CPU time of all nodes | 38.9; 25.5; 26.0 s | 22.4; 21.0; 19.7 s |
| The same: median private memory | 3.3 MB | 3.3 to 3.4 MB |

The product's commit rates in that third row varied from 700 to 11,300 a second with the other load, so they compare
nothing. The real runs also differ in how many frames the search happened to need; the closest pair has 185,000 and
180,000 frames, and 26.0 against 21.0 s of CPU time.

Three choices keep the log small:
- **Only lifts use it.** A batch with a document, an outbox row or a truncation goes to SQLite, in one transaction with
  the log's records. So the duplicate check reads SQLite alone, and only three kinds of rows need an overlay.
- **A salt in the database voids the log.** Applying and voiding are one transaction, the file is never truncated, and a
  log from an older copy or another ledger is ignored.
- **Readers parse the file themselves,** in any process, and compare the salt afterwards. They share no lock with the
  writer, so neither a paused node nor a slow reader blocks the other.

SQLite alone is the parent of the commit "Put an append-only log in front of SQLite for lifts". Its tuning stays, because
invoices still take that path.

## The hub
One process, 1,000 invoices per commit with a duplicate check each, 60,000 to 100,000 invoices:

| Variant | Invoices/s |
|---|---|
| Defaults | 15,000 to 23,100 |
| 1 KiB pages, checkpoint at 1 MiB (after every commit) | 13,100 |
| The same without cache spills | 13,300 |
| 1 KiB pages, checkpoint at 32 MB | 24,700 |
| The same with an 8 MB cache | 29,400 |
| Checkpoint after 600 writes *and* 16 commits, or at 32 MB (**chosen**) | 18,700; 22,600; 20,500 (defaults in turn: 15,000; 18,900; 16,900) |

The chosen rule keeps checkpoints short under ordinary traffic, which protects latency, and shares them under batches.
Over 600,000 invoices it averages 14,200 a second. [A hub's batches](hub-throughput.md) later let the cache and the
checkpoint interval grow with the batch.

A real hub with 4 concurrent batches saved 15,400 to 19,700 invoices/s over 290 trustlines. Over 3,000 trustlines, at a load
average near 1,000, it saved 5,400 to 8,100, with 44 MB of private memory throughout 240,000 invoices. Storage took 40 µs
per invoice there and the engine thread 105 µs, since nearly every invoice of a batch then has its own signature,
verification and frames. The duplicate check was 7% of the hub's CPU time over 290 trustlines.

## Durability
[Assumptions](assumptions.md) checks the replaced sync and the kept WAL against the source of SQLite.

No test saw a sync: all 13 store tests passed with `synchronous = OFF` and every sync deleted, because a copy of the files
reads the page cache. A FUSE filesystem or `dm-log-writes` needs privileges, and a trait around the syncs would miss
SQLite's own. The test binary now defines `fsync` and `fdatasync`, records what each call makes durable, and restarts
from only that. Each sync was then removed in turn:

| Sync removed | Test that fails |
|---|---|
| The lift log's append; the WAL after a commit; SQLite's own (`synchronous = OFF`) | `commits_survive_across_checkpoints` |
| The WAL at the start; the directory at the start | `commit_of_a_killed_process_survives_once_the_next_one_has_loaded_it` |
| A reader's or a backup's sync of the WAL or of the lift log (four syncs) | `commit_that_a_reader_or_a_backup_has_shown_survives` |
| A private file or a backup, and the directory of each (four syncs) | `private_files_backups_and_restored_ledgers_survive` |

The backup's file sync first survived its removal, because SQLite had just synced the same file; that duplicate is gone. The
model loses every unsynced write, and does not try the subsets that a real disk may keep.

## The lift log, measured again
The log had a defect. Only transactions that applied it replaced the salt, so many states of the database shared one. A database
that lost transactions (a flipped bit in the WAL, or an older copy) then applied a log that continued a later state.

Removing the log would remove the defect and about 300 lines. `testnet run` with 400 firms of the hubs shape on 2 cores, 6,000
invoices, alternately, on a machine with a load average of 30 to 170:

| | With the log | SQLite alone |
|---|---|---|
| CPU time of all nodes | 27.7; 27.8; 28.8; 27.5 s | 33.5; 31.6; 31.5; 31.0 s |
| Time to 99% (noisy) | 20.5; 26.2; 21.7; 22.2 s | 22.9; 26.7; 25.2; 24.1 s |
| Commits | 34,400; 27,500; 36,500; 34,700 | 30,600; 29,400; 26,100; 29,000 |

The log saves 12% of the CPU time, with the first loop detection and its 57 frames per trustline. Fewer frames raise the share of
commits, so it stays, and every transaction now replaces the salt. That is one more page in each commit of documents:
`commit_benchmark DIRECTORY 8 15 2 600` in a development build took 209, 230, 208 and 197 µs per entry, against 212, 199, 194 and
185 µs without it. Checking that the log's entries continue the hash chain would cost nothing, but would not cover lift records.

A stopped node had a related case: its checkpointed WAL stayed valid, so damage in the middle would put the earlier frames over
newer pages. One more commit after the last checkpoint now restarts the WAL.
