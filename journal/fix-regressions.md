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

## What the fixes cost in speed

Not known yet. One comparison of 3634e900 and b326efc9 ran `hubs` with 2,000 processes, a backlog and 20 s of live invoices, three times each. It was badly designed: its timeout of 20 s
ended four of the six runs below 3% cleared, on both commits, and the machine's host was busy. It shows only that an ordinary node has about 3.5 MB of private memory instead of 3.3,
and that the one comparable run stored 9% more. Invoice p99 was 144 to 795 ms against 25 to 29 ms, under more load and more waiting for the host; that needs a clean measurement.
