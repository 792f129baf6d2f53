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
