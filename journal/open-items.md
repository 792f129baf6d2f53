# Open invoices in the trustline's state

## Problem
A hold was a bare amount in the state, and remainders lived only in the books, a derived database that validation never saw. So a
hold outlived its invoice and blocked the trustline, an announcement was accepted for an invoice that a lift had just paid, and
a creditor could not hold at all. Validation needs the remainders. But the state is cloned for the sequencer's tail and for each
of the follower's batches, and is rewritten in every commit, while a trustline may have 100,000 open invoices.

## Options
Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A list in the state | About 2 MB to clone and write in each commit at 100,000 invoices |
| Pay in log order, so that one offset gives every remainder | It changes the documented rule, oldest due first, and old statements |
| Validate against the books database | The engine would wait for a second database, which is behind the tail and may be absent |
| Allocate only when a document names an invoice | The first dispute would replay the whole history on the engine thread, and maturity needs every invoice anyway |
| Rows in the store, with a write buffer inside the state | Chosen |

With the buffer inside the state, a copy of the state is a transaction: the tail and a voided batch need no undo log. After a
flush the tail is applied again. The first idea, subtracting the flushed buffer from the tail's, is wrong: a row that the tail
changes and changes back compares equal and is dropped, and is then lost when the confirmed state flushes the middle value.

Each queue has a position before which its stored rows count as deleted. A lift that pays 90,000 invoices therefore buffers no
tombstones, and deletes one range.

## Measurements
Release builds on a 32-core VM whose load average was 50 to 230 from other jobs, so wall times are noisy; bytes are not. Old is
827700f. New also has the other changes of the same release. Nodes had no books, variants ran in turn, and ranges cover three runs.

**The buffer's size.** A size of 1 is a plain table. The hub had 120 trustlines and got 160 batches with one invoice for each.
The lifts ran on triangles with 1 to 12 new invoices on each edge, of which two thirds stayed partly open.

| | Old | 1 row | 8 rows | 32 rows |
|---|---|---|---|---|
| Hub: bytes written per invoice | 5,200-5,300 | 6,000-6,200 | 6,200-6,300 | 6,200-6,300 |
| Hub: CPU per invoice, µs | 271-304 | 293-297 | 272-297 | 269-287 |
| Hub: private memory, MB | 4.6 | 5.0-5.2 | 5.1-5.3 | 5.7-5.8 |
| Bytes written per lift hop | not run | 15,500-16,100 | 6,700-6,900 | 5,800-6,000 |

I expected the buffer to make invoices cheaper. It does not: larger records dirty as many pages as the table would. It pays for
lifts, whose commits stay in the lift log unless they flush. Where a lift pays everything, 1 and 8 rows are equal (6,240 and
6,260 bytes, one run). A size of 8 has most of the gain for the least memory.

**One trustline with 100,000 open invoices.**

| | Old | New |
|---|---|---|
| Posting them, CPU of both nodes | 5.5-6.2 s | 6.3-6.4 s |
| The debtor's private memory afterwards | 3.0-3.9 MB | 3.4-4.8 MB |
| A dispute of one | 5-7 ms | 8-11 ms |
| A set-off of 90,000, CPU of both nodes | 0.02-0.03 s | 0.31-0.33 s, and no more memory |
| A change of `delay_hours` | | 0.6-0.75 s; the peak resident size rises by 12 to 19 MB, and 7 MB stay allocated |

The last row sorts every invoice again on the engine thread, so a side may do it 20 times a day. Applying new terms only to later
invoices would avoid that, but a firm that asks for "not before the due date" means its open invoices too.

The simulator needed 1,326 MB against 1,176 MB for 4,000 firms and 200,000 invoices (one run; the buffer's size made no
difference). On the distributor, with 3,000 trustlines and 600,000 invoices, `set-off`, `consent`, `reopen`, a creditor's
`dispute`, `withdraw`, `outbox`, `refusals` and `clearing` each took 7 to 65 ms in three runs.

## Rules that had alternatives
- **A dispute above the remainder is capped, an announcement refused.** A dispute that waited for a lift would otherwise be
  refused, and the rest of its invoice set off. A capped announcement would tell the payer to send too much.
- **An unannounced payment ends only an announcement with its number or amount.** Letting every payment reduce announcements
  frees debt whose transfer is still on its way, which is then paid twice.
- **The two sides' holds are independent.** With one shared bound, the debtor's release would free what the creditor knows is paid.
- **Maturity is an entry.** Computing it from the clock gives the two ends different debts for loop detection, and leaves a
  bilateral set-off without an entry to book it under. The cost is one entry for each minute in which invoices mature.

## Checks
- The property test compares two ends, which flush at different moments, with the checker's separate model over 300 seeds. The
  same author wrote both, so it finds slips rather than misreadings. It fails when holds are not trimmed, when tombstones are
  dropped, and when bilateral set-offs ignore the terms.
- Three nodes of 827700f took random documents for ten seeds, about 740 entries each; two seeds had lifts. The new program verified
  their statements, opened their ledgers with every remainder unchanged, appended one `upgrade` to each log, and went on
  trading. The upgrade freed 380 to 1,600 of 6,000 to 22,000 held, and what stayed held equalled the sum over the listed invoices.
