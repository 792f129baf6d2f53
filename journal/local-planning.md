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

## A backlog with power losses

Nothing here is adopted, and the target of a third fewer messages until 90% is missed. 2% of the firms are killed during the lifts, and return over 40 s. The simulator ran with
`--firms-per-host 400 --frame-ms 0.2 --wakeup-ms 0.2 --commit-ms 0.8 --sync-ms 1 --tunnel-ms 0.1`. Figures are messages per trustline and seconds until 90%.

| Option | `hubs`, 5,000 firms | `tiers`, 4,000 firms, two seeds |
|---|---|---|
| No fault | 36.0; 43 | |
| The faults | 50.6; 55 | 40.2; 44 and 40.9; 45 |
| Targets from an age of 128 in the backlog of a huge network | 44.2; 49 | 39.8; 44 and 40.0; 44 |
| From 400 | | 39.4; 44 and 37.0; 42 |
| Pulls and local planning after the first outage | 65.5; 153 | |

Until 99% on `hubs`, the faults raise the planner's messages from 12 to 55 per trustline, and pulls halve that. But 90% then waits for the end of the backlog's 120 s, when falls force their pushes.
Late targets gain 1 to 13%, and delayed `spatial` by a third in the harness. Even without faults the planner sends only a third of the messages until 90%.

## Silence on a grid of one-way roads

The planner is not the cause. With 4,900 firms it sends its last message after 150 s. The network has 99% after 58 s, and falls silent after 419 s with 99.98%: walks cut the rest into loops, and
the run's 6,562 lifts have a mean of 72 hops. With 19,881 firms, before these changes, the plan converged within 40 s, and walks still sent 40,000 messages a second at 120 s. That run was stopped at 189 s.
