# Fixes that caused new bugs

After the fixes of the finds in 0.5.0, testers (models) each had about 20 minutes to read a group of them and to break it on real nodes, with 0.5.0 as the control.
Every script of the original finds passed by then.

| Fixes | New bugs | Of those, not in 0.5.0 | Numbers |
|---|---|---|---|
| Invoice imports and bank rows | 22 | 22 | 12400 to 12421 |
| Recovery, restores and keys | 9 | 8 | 12500 to 12508 |
| Ledger version 11, exports and payment runs | 9 | 9 | 12700 to 12708 |
| Connectors, and the corrections of the first row | 12 | 11 | 12800 to 12811 |

Most were the mirror image of the bug that was fixed. A paid row that was skipped is now posted, and so is paid history. A record under a replaced key that was
lost now returns, and so did a thief's bank account. An export that may be cut now waits, and so did each export that is sorted newest first.
A script shows one side of such a choice, and its control seldom shows the other. So a fix of this kind needs the opposite case as a test before it is written.

## The second fixes of imports and payment runs

They caused 16 more regressions, among [13900](bugs/13900.md) to [13918](bugs/13918.md). Each guess about an ambiguous input had its mirror image, so this time no rule was added.
Paying twice and wrong debt count as worse than a refusal or a run that pays too little.

| Fix | Its guess | Caused | Now |
|---|---|---|---|
| 10535 | A credit pays the clearable invoice of its amount | 13900 | Undone |
| 12134 | A failed row is the booked row with its key | 13901, 13902 | Undone |
| 12705 | A shortfall of up to a tenth is a charge | 13918 | Undone |
| 12808 | A list has deducted only certain credits | 13904, 13905, 13914 | Undone |
| 12807 | Invoices without a row are paid; nobody types a collected payment | 13908, 13910 | Both guesses are deleted |
| 12801 | The log has all that rows show as paid | 13907 | The row is refused |
| 12803 | A debit on another day is a second one | 13903, 13912, 13913 | Kept, since the old bug paid too much. 13912 and a part of 13903 stay open |
| 12806, 10516, 12811 | Each applied too widely | 13915, 13911, 13917 | Narrowed |

No tester has tried these last changes.

## The second fixes of recovery and of lists

They caused six regressions, all fixed: [13800](bugs/13800.md), [13801](bugs/13801.md), [13804](bugs/13804.md), [13806](bugs/13806.md), [13808](bugs/13808.md) and [14000](bugs/14000.md).
Three came from one guess, that a record always follows a disk of release 0.4.0 or 0.5.0. It is undone wherever a wrong guess does not end in a question.

## What the fixes cost in speed

They made clearing 46% slower. `hubs --firms 2000 --backlog-per-firm 10 --seed 77` with `--target-percent 99`, three runs each, alternately, on 32 quiet cores:

| | 3634e900 | e935fa94 |
|---|---|---|
| To 90% (s) | 5.9, 7.1, 8.2 | 10.9, 10.4, 9.5 |
| To 99% (s) | 9.4, 11.2, 12.6 | 15.5, 15.9, 15.1 |
| CPU time | | +19% |
| `recovery` messages per trustline | 0.8 | 3.6 |
| Invoice p99 among 500 processes, 40 a second, without a backlog (ms) | 5.8, 7.6, 7.5 | 8.3, 17.8, 26.4 |

The cause was the fix of [11401](bugs/11401.md), whose cost had been measured for invoices only. Every node with lifts uploaded to three holders every 2 s, and each upload was four
SQLite transactions that nothing paced. The commits doubled, each also emptied the lift log into the database, and the longer queue of the disk lengthened every pause of the lifts.
[Uploads now share the lifts' transactions](recent-entries.md#sharing-transactions), with the same window of three seconds. On another VM:

| | 3634e900 | 117a993a |
|---|---|---|
| To 90% (s) | 5.6, 5.3, 5.1 | 6.0, 5.2, 5.5 |
| To 99% (s) | 9.2, 8.8, 8.9 | 9.8, 8.8, 8.8 |
| CPU time (s) | 155, 150, 147 | 183, 156, 161 |
| Commits, in thousands | 193, 201, 190 | 208, 199, 196 |
| `recovery` messages per trustline | 0.8 | 2.4 |

The same with fresh seeds at 7f943613, which also has other changes of the planner and the walks:

| | 3634e900 | 7f943613 |
|---|---|---|
| Seed 81: to 90% (s) | 6.5, 5.1, 5.4 | 5.7, 5.6, 6.1 |
| To 99% (s) | 9.6, 8.4, 8.7 | 10.0, 8.8, 10.1 |
| CPU time (s) | 167, 142, 148 | 180, 158, 169 |
| Invoice p99 among 500 processes with books, 40 a second (ms) | 5.8, 5.4, 5.0 | 5.7, 5.4, 4.7 |
| The commits of those 480 invoices and their few lifts | 4,537, 4,465, 4,600 | 8,949, 9,061, 7,872 |
| `hub_benchmark` with 10,000 trustlines and 150 invoices a second: lifts a second | 1,581, 1,416, 1,513 | 1,415, 1,346, 1,305 |
| Its invoice p99 (ms) | 51, 55, 49 | 51, 44, 49 |

So the window of three seconds still costs up to about a tenth of the CPU time and of a hub's lifts. On an idle network nothing shares a transaction, and each invoice costs up to eight more
small commits: the stamp and three holders, at each end.

A first comparison had mixed a backlog with live invoices and a timeout of 20 s, which ended four of six runs below 3% cleared, and showed nothing.

### 4,000 processes at a0a8a288

Against 3634e900 on a fresh seed, three runs each, alternately: 90% after 13.4, 11.3 and 12.2 s against 10.9, 10.5 and 10.7 s, with 15 to 25% more CPU time. Messages per trustline until 90% were
54, 43 and 45 against 42, 37 and 41. `recovery` has 3.5 to 3.8 of the whole run's instead of 0.8, and the slowest run had 16 levels instead of 8. So a backlog is still a seventh slower.

A simulated day of 40,000 firms with office hours and 1.9 million invoices (5008714e, ten threads, a busy machine) reached 17,200 of its 43,200 s in 28 minutes, and was stopped without a result.
