# Steady trade at full size

## The questions

One machine holds about 4,000 processes. It has no round trip, no hub with 10,000 trustlines, and cannot lose power for some nodes.
The smallest network that holds 40,000 default nodes is 100 machines with two cores and 8 GB.

1. Where does the time go when 40,000 default nodes trade at 150 invoices a second, while groups of firms leave and return, the cut-off passes and the largest hub is killed?
2. What breaks first: more invoices a second, slower links and disks, a larger hub, or power losses?
3. What have the later changes gained or cost, in that job and in a backlog, on equal machines?

## Method

100 VMs with two cores and a 20 ms round trip. Their traffic passes through a tunnel on the same cores, so packets cost far more than on a real network. Each figure is one run.

```sh
sinbrook testnet generate hubs --amounts-by-size --traffic-sigma 2 --firms 40000 --live-rate 150 --live-delay-seconds 40 --live-seconds 600 \
    --group-outages 12 --outage-seconds 240 --seed 5601 --output-directory workload
echo 480000,kill,f0,10000 >> workload/faults.csv
sinbrook testnet run workload --directory network --hosts hosts.txt --host-index INDEX --report report.json \
    --books --equal-priorities --random-addresses --warm-up-seconds 75 --timeout-seconds 15 --start-at UNIX_TIME_OF_23:55
```

The set-up posts a day's 2 million invoices and clears them, which leaves provisional amounts on 51% of a sample of the trustlines. The clocks then go forward by about 85 minutes, so the cut-off
comes after 300 s. Twelve groups of 2,000 firms are killed for up to 240 s, and 12% are off on average and 23% at most. The hub with 10,000 trustlines is killed at 480 s for 10 s.

## Before: e935fa94

| | Steady trade | A backlog (seed 4801) |
|---|---|---|
| Result | Day score 97.5%; P1 to P4 held | 90% after 41.8 s; P1 to P5 held |
| Messages | 53 million, or 589 per invoice | 22.6 per trustline until 90% |
| The limit: those messages at 330,000 a second | 161 s of the 655 s | 21 s |
| Planning: half of the machines, 90%, the last (s) | 603, 606, 611 | 32, 33, 40 |
| Walks | 583, 606, 614 | 43, 43, 45 |
| Lifts | Not separated from the warm-up | 33, 35, 37 |
| Cores (%): user code; kernel and interrupts; disk; hypervisor; idle | 21; 38; 1; 5; 35 | 12; 30; 3; 5; 49 |
| Of those, the nodes | 29 | 14 |
| An invoice while both firms are online: p50, p99 (the limit is 20 ms) | 32 ms, **5.3 s** | |
| The same in the last 40 s, with every firm on (the median p99 of 2 s) | 28 ms, 63 to 88 ms | |
| An invoice that waited for a firm, from the start of its process | 4.4 s, 15 s | |
| All invoices, from the first moment with both firms online | 37 ms, **11 s** | |
| The hub's first page of invoices, 3 s after the cut-off | 4.1 s | |
| The hub is synced again after its restart | 50 s | |
| The longest lock between two firms without a fault | 393 s | |

- **The machines were busy, but not with messages.** 60% of the packets were refused dials ([13400](bugs/13400.md)). With every firm on, the nodes took 10% of the cores; with 23% off, 38%.
- The slow invoices were due when a group left or returned, at the cut-off, or at the restarted hub. At the cut-off all nodes write at once, and the median invoice took 1.3 to 2 s for 4 s.
- The last machine was a slow one: it needed three times as long to start its nodes, and was 97% busy throughout. Its invoices had a p99 of 72 s, against 3.7 s on the median machine.
- Levels were 29% of the messages, walks 18%, floods 14%, recovery records 10%, and entries and lifts 4%. 22% came in the first 40 s, when the switch to clearing planned all debts again.
- No debt was lifted from 371 to 468 s, while groups kept leaving.
- In the backlog, ordinary machines were 50 to 65% idle from 10 s on, and that of the second hub 5 to 15%. So the hubs' machines bound the time after the first plan.

### The limits

One run of `hubs --cleared-backlog --traffic-sigma 2 --seed 5602` with default nodes went through these steps, with 150 invoices a second unless stated. P1 to P4 held, and all 352,506 invoices were saved.

| Step | p50 | The median p99 of a second | What bounds it |
|---|---|---|---|
| 600 invoices a second | 27 ms | 60 to 76 ms | |
| 2,400 | 28 ms | 68 to 132 ms | |
| 9,600 | 28 to 41 ms | **6 to 12 s** | The slowest machines, which have no idle time. The others are a fifth idle |
| 150, while that debt is lifted | 28 ms | 92 to 140 ms | |
| A round trip of 200 ms, with 1% loss | 207 ms | 228 to 574 ms | Retransmissions |
| 100 disk operations a second for the 400 nodes of a machine | **0.6 to 1.0 s** | **4 to 19 s** | The disks, for which the cores waited 70% of the time. Lifts kept their share of them |
| Four machines lose power, one with a hub of 3,333 trustlines | 28 ms | Up to 56 s at those machines | Their restart. The longest lock between other firms was 60 s |

A hub with 19,000 trustlines (`hub-contention --seed 5603`, 150 invoices a second) **broke P4** when it was killed for 5 s: it needed 110 s to reconnect ([13401](bugs/13401.md)). Until then its machine was
over 90% busy, and other invoices had a p99 of 108 ms.

## After

Question 3 needs the same machines for each comparison, and all runs must fit into half an hour. So one set of 100 machines repeats the steady trade and the hub of 19,000 trustlines.
A second set alternates the backlog with release 0.5.0: twice plain, once with invoices and a killed hub, and once with a power loss of 2% of the machines, which shows whether 200,000 processes need another run.

*The first build* is 5e5c16cc with the dial delays of e982cdf1 and the batches of e2e8b86b. It ran the steady trade, the large hub and the first two backlogs. The later backlogs ran e147f766.

### Steady trade

These are other machines than before. None was as slow as the slowest one then, and the hypervisor took more. So small differences mean nothing, and the worst latencies gain from that too.

| | Before | After |
|---|---|---|
| Day score; P1 to P4 | 97.5%; held | **96.7%**; held |
| The score 15 s after the last invoice | 97.5% | 97.3% |
| Messages per invoice | 589 | 431 |
| The limit: those messages at 330,000 a second | 161 s of 655 s | 118 s |
| Refused dials a second while firms are off | 43,000 to 100,000 | 16,000 to 29,000 |
| Planning: half of the machines, 90%, the last (s) | 603, 606, 611 | 546, 552, 577 |
| Walks | 583, 606, 614 | 551, 580, 614 |
| Lifts | | 640, 644, 652 |
| Cores (%): user code; kernel and interrupts; disk; hypervisor; idle | 21; 38; 1; 5; 35 | 12; 26; 1; 9; 52 |
| The nodes' CPU time | 37,900 s | 20,300 s |
| An invoice while both firms are online: p50, p99 | 32 ms, 5.3 s | 30 ms, **1.2 s** |
| The median p99 of 2 s | 1,320 ms | 215 ms |
| The same in the last 40 s, with every firm on | 63 to 88 ms | **87 to 126 ms** |
| An invoice that waited for a firm, from the start of its process | 4.4 s, 15 s | 2.4 s, 7.0 s |
| The median invoice in the 4 s after the cut-off | 1.3 to 2 s | 72 ms |
| The hub's first page of invoices, 3 s after the cut-off | 4.1 s | 0.96 s |
| The hub is synced again after its restart | 50 s | 24 s |
| The longest lock between two firms without a fault | 393 s | **405 s** |
| Trustlines with a provisional amount before the cut-off, in a sample | 51% | 39% |

- Trade never ends, so each phase lasts until the run does, and no machine is last by much. The machines mostly wait for invoices and batches.
- The slowest invoices are at the restarted hub, and in the seconds in which a group returns. Each machine then starts 20 processes and makes 300 connections on two cores. Even without a return, the
  busiest machine is at most 16% idle while firms are off, while the mean is over 50%. That stands in the way of 100 ms, and this run cannot show what firms with their own computers would see.
- The day closed just before an admission had been lifted, which explains most of the lower score.
- Levels fell from 51 to 29 messages per trustline, floods from 24 to 5, and recovery records from 18 to 10. Pushes and their receipts rose from 17 to 23. 21% of all messages came in the first 40 s.
- The long lock was not traced. Groups leave at one moment, so many loops have two absent firms, and the edges between those wait for one of them.
- Fewer than half of the sampled trustlines had a provisional amount at the cut-off in the second run, so the cut-off of a whole day is a larger job.

### A backlog

In this order, on the same machines:

| | First build | 0.5.0 | e147f766 | 0.5.0 | With a fix of 13402 |
|---|---|---|---|---|---|
| **To 90% (s)** | **43.0** | 34.1 | **45.0** | 32.1 | **37.2** |
| Messages per trustline until then | 33.5 | 22.8 | 31.6 | 20.6 | 24.3 |
| The limit for those (s) | 30 | 21 | 29 | 19 | 22 |
| `batch` messages per trustline | 6.1 | 0 | 6.9 | 0 | 0 |
| Planning: half of the machines, 90%, the last (s) | 39, 40, 43 | 34, 34, 36 | 35, 36, 37 | 26, 28, 33 | 33, 33, 35 |
| Walks | 44, 44, 45 | 35, 36, 37 | 45, 45, 46 | 33, 33, 35 | 38, 38, 39 |
| Lifts | 34, 36, 38 | 28, 29, 29 | 36, 38, 40 | 28, 28, 29 | 29, 31, 33 |
| Cores (%): user code; kernel and interrupts; disk; hypervisor; idle | 13; 37; 2; 12; 35 | 13; 34; 2; 10; 41 | 13; 36; 2; 10; 39 | 12; 33; 2; 11; 40 | 13; 34; 2; 10; 41 |
| Commits (millions) | 1.22 | 0.85 | 1.20 | 0.85 | 1.19 |

P1 to P5 held in all. The last machine of the planning and of the walks had one of the four largest hubs in every run.

- **The comparison found a regression, [13402](bugs/13402.md).** A node that adopted its neighbours' level deferred the pushes that this forced, which started batches. The last run is 1e7f8cc6 with that deferral skipped
  during a backlog. In the simulator, 4,000 firms on shared hosts took 24.1, 21.5 and 22.4 s without that change, and 20.9, 21.0 and 21.0 s with it. The fix in a0a8a288, which admits such debt without a batch, was not run at full size.
- The remaining 3 to 5 s are not traced. The uploads of recent entries add 40% to the commits and a message to each trustline.
- 20 s would need all machines busy with today's messages. They are 40% idle, because the hubs' machines are not.

| With 150 invoices a second for 70 s, and the largest hub killed at 20 s for 10 s | First build | 0.5.0 |
|---|---|---|
| Day score | 84.8% | 75.2% |
| Invoices on the other trustlines: p50, p99 | 35, **240** ms | 33, 216 ms |
| The longest lock between other firms | 7.8 s | 26.8 s |
| P1 to P4 | Held | P4 broken: one lift at the hub took 41 s |

With a power loss of two machines at 12 s, e147f766 needed 59 s to 90%, and the longest lock between other firms was 41 s. P1 to P5 held. Release 0.5.0 did not get that run, because its time went to 13402.
Nothing here suggests that 200,000 processes have become faster, so they were not run again.

The hub with 19,000 trustlines reconnected in 70 s in place of 110 s, and **still broke P4**.
