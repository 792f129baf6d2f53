# The cost of history

## Problem
A lift hop stored about 600 bytes at each end, so a hub could reach 1 TB in ten years. A hub that had lost its ledger needed
42 s for 1.6 million entries, and its other invoices took 2 s meanwhile. The targets were 150 bytes, and 20 s in 150 MB.

The figures come from `crates/sinbrook/examples/history_benchmark.py` and builds without LTO, on a VM whose load average was
50 to 500. Sizes do not depend on that. For times, the hub had five quiet cores and its peers shared the others.

```sh
history_benchmark.py workload generate=40      # 3000 for the second line of steps
sinbrook testnet up workload --directory network --clearing off
history_benchmark.py network lifts=120 singles=2000 invoices=500
history_benchmark.py network invoices=533 catch_up rebuild backup first_page
```

## Where a hop's bytes went

| Part | Bytes | Can it be derived? |
|---|---|---|
| The secret; the upstream tag; the consent; the follower's code on half of the reservations | 32; 16; 16; 8 | Only with a key that a backup or a replaced key may lack |
| The claim's id, the amount, the position, two times | 22 | No |
| The lock twice, the secret again, absolute times and nonces, tags | 125 | Yes |
| Two chain hashes; two signatures at the follower | 66; 65 on average | One for each block suffices |
| Rows and unused space | 90 | |
| The books: an event with its index, and two rows of the feed | 160 | From the log |

So the floor is about 95 bytes while the entries keep their form.

## Blocks of entries
Bytes for each hop in `lift_hop_takes_under_120_bytes_at_a_follower`, each row with the changes above it:

| Design | Bytes |
|---|---|
| Blocks of one page in LZ4, with each secret's `settle` as the dictionary | 142, without any code of the follower |
| A typed form for reservations and commits, and LZ4 for the rest | 129 |
| Four full blocks merge into one of three pages (**chosen**) | 112 |

The first guess was that a compressor would make the store independent of the entry types. But a hop has five matches of 3 to 4
bytes each, and the block's hash, signature and unused end took another 28. Invoices do gain from it: 26 bytes against 100.

| Not built | Why |
|---|---|
| A row for each new entry, packed every 128 | A short log, which most are, gains nothing, and each entry is inserted, read and deleted |
| Appends to a block of several pages | Each commit would rewrite all of them |
| One index for exact numbers and spellings | It would save 40 of an invoice's 135 bytes and a page in each commit, but imports scan exact numbers by prefix |

A block starts anew wherever a hash does not continue the chain, so the store returns whatever it was given, also the damage of an old ledger.
Its CRC finds new damage at every read. Before, only a replay did. The follower needs a signature in any 128 entries to answer a fetch, so a
block knows how many unsigned entries precede it.

The conversion is one transaction, and then a `VACUUM` that may fail. For 419 MB the hub was synced after 6.5 s, with 49 MB of memory.

## Audit records and authors
They are the same blocks over sorted keys, behind the unchanged `Write::Record`. A block splits at the last insertion, because audit keys fall
and authors' keys rise. Each of the two still costs a page in an invoice's commit.

## The books
The edges that pay no invoice are one row for each trustline and day, with their range of entries and their sum. A counterparty statement
carries the whole log anyway, and reads its lines from there. The journal does so only if some lift has exactly one final edge. A row for each edge without its
lift id would take about 27 bytes. The feed has a row for each run of entries, and computes a cursor's checksum from the run's start, so old cursors hold.

## Sizes

| Bytes at the hub, 40 trustlines | 34cbbd64 | Now |
|---|---|---|
| A hop: ledger + books | 436 + 161; 528 + 160 | 122 + 21 |
| The same before blocks were merged | | 139 + 20 |
| An open invoice of a batch: ledger + author + books | 214 + 78 + 164 | 135 + 12 + 141 |
| A single one: ledger + audit and author + books | 292 + 492 + 178 | 136 + 134 + 154 |
| Written for a single one by the ledger's thread | 19,900 | 12,500 |

These leave out what a node holds of its partners' recovery records. That has plain entries, and its own quota.

## Catch-up
Half of the engine's time went into copies. For each fetched entry a sequencer cloned its state, with every row of open items that no commit had
taken yet. It now applies the entry once, as a follower does. The pause of reads had also stopped synced trustlines, whose frames then waited behind
3,000 windows. They are now read first, and a transaction has 2,048 writes in place of 8,192. The two changes were not timed apart.

| 3,000 trustlines, 1.6 million invoices | 34cbbd64 | Now |
|---|---|---|
| Catch-up, alternately | 42.0, 64.6, 42.4 s | 21.8, 32.7, 22.4 s |
| Its peak memory | 143 to 148 MB | 42 to 51 MB |
| Invoices on a synced trustline: p50; p99 | 1.6 to 1.8 s; 2.6 to 3.1 s | 82 to 127 ms; 179 to 442 ms |
| Start and rebuild of the books | 12.9 s, 72 MB | 12.2 s, 42 MB |
| Backup; restore | 2.5; 2.2 s, 53 MB | 2.1; 1.7 s, 53 MB |

Three more runs of the new build took 28 to 34 s, with a p99 of up to 680 ms, while others kept the disk busy. The other rows are one run each.

**The target of 20 s is missed.** The start takes 2 to 3 s, and the engine and the storage thread each take 10 to 12 µs an entry, in flat profiles. The storage thread inserts three index rows for each open
invoice, and a quarter of the engine's time is the allocator. While the logs come from the holders, no trustline is synced, so no invoice is saved.

## The first page after set-offs
The books waited 30 s after any commit without a document, so a reader did their work. They now follow a set-off or 256 entries after a second.
Three seconds after 5,200 hops a page takes 53 ms. **After the final set-off of all 3,000 trustlines it took 9.4 s**, because each paid invoice
costs an update with its index, an allocation and a deletion, and a read waits for all of them. Reaching 100 ms needs a page that takes its
remainders from the ledger's open items. Updating only the page's trustlines would still take 0.4 s, by estimate.

## Commits of lifts
Lifts are provisional, so they no longer change open items, and miss the lift log only beside a document or a set-off, or when it is full.
Each read of the archive hashed the void record behind the log's end, which was 38% of a large hub's start; an end mark removes that.

Microseconds of CPU for each entry in `commit_benchmark`, alternately:

| Arguments | 34cbbd64 | Now |
|---|---|---|
| `4 15 1 3000`: lifts of small nodes | 47, 54, 54 | 48, 55, 53 |
| `1 3000 1 6000`: single lifts of a hub | 67, 143, 106 | 74, 109, 78 |
| `1 3000 1000 100`: batches of invoices | 48, 50, 51 | 41, 43, 42 |

So blocks cost lifts nothing, and gain them nothing. A larger lift log was not built: an earlier test gained 1.1% with 512 KiB, every request's
reader parses the log, and a hub with live invoices has a document in most commits. With 30,000 trustlines, each update of the books still decodes
every trustline's record; that was not measured.
