# Plans that stay near their changes

## Problem

A simulated day of 40,000 firms with office hours cost 773 messages per invoice, 44% of them levels, and 2,300 in its worst hour. Days of 500 firms cost about 450.

The *harness* is the real planner in rounds of 10 ms, with a batch every 240 s and lifts by a central decomposition. It attributes each message to the event that
preceded it. Its days have 47 invoices per firm, and 34 to 89% of the firms online. Every figure is a single run; another seed moves the planner's count by about a tenth.

## What moves the levels

`tiers`, 3,000 firms, in the planner's messages per invoice:

| Cause | Messages | Why |
|---|---|---|
| Firms that return | 22 | A returning firm adopts its neighbours' level, which forced its restores at once. In the 240 s after a full batch no excess stopped, so each return raised the whole network: 4 to 8 frames per trustline. That grows with the square of the firms |
| The 11 full batches | 13 | The last cents raise the network by 200 to 380 levels: 8 frames per trustline with 4,000 firms, and 13 to 21 with 10,000. The other batches cost about 1 |
| Targets in the other 170 batches | 11 | A target overshoots, and raises everything that no deficit holds down. One that was left from the last batch started again at nodes which a push reached before the flood |
| Pushes, pulls and other levels there | 13 | |
| Firms that leave; invoices between batches | 1 | |

The simulator confirmed the first row with 4,000 firms: one such period took 1.6 million of the planner's 6.7 million messages of the day.

## Changes, in turn

| Harness, the same day | Messages | Day score |
|---|---|---|
| Before | 59.1 | 88.15 |
| An adopted level defers the pushes that it forces | 36.5 | 88.27 |
| A full batch completes the falls, but then plans like any other | 25.4 | 88.22 |
| No targets at all | 19.8 | 88.27 |
| Rises travel only with pushes | 15.3 | 88.34 |
| **Targets return after 20 s, and falls on large amounts are completed in each batch** | 20.2 | 88.20 |

The last row is for deep graphs. Without targets `chains` planned for minutes. Its score at closing time also fell from 99 to 71 in about half of the runs: rises had erased the falls that
force no push, and without them those added up and hid one large loop. With the last row it scored 99.0 to 99.1 in three runs.

Of 300 new loops of one cent, 40% cleared within 4,200 s with either kind of full batch, and of those of 40.00, 45% before and 41% after.

The simulator gains less, because the plan converges later and walks meet more dead ends. Both rows let walks wait for 400 hops:

| The planner's messages; all | Before the full batch's change | With it | Local too |
|---|---|---|---|
| `hubs`, 500 firms, 10 hours | 96; 359 | 78; 344 | 75; 355 |
| `hubs`, 5,000 firms, 20% off, 50 minutes with the first plan | | 116; 303 | 89; 279 |

## What failed

| Option | Result |
|---|---|
| Excess stops at an age in proportion to its amount | 12 to 14 messages, but `chains` scored 73, and `sectors` needed 75% more lift hops |
| Large deficits do not pull | It also repairs `chains`, for 20 to 33 messages |
| Targets from an age of 256 or 512, or smaller ones | 24 to 28. Trapped excess reaches any age |
| Dropping a target when a debt changes | No gain |
| Pulls in a full batch that stops no excess | 32.4 against 36.4 |
| No targets and no announcements in a first plan | A quarter fewer frames in 3 to 25 times the rounds |
