# Clearing on many machines

## Problem

The goal is 40,000 processes on 100 two-core machines, with a 20 ms round trip between any two: 90% of the optimum in
30 s. All runs here used rented micro-VMs whose traffic passes through a tunnel process on the same two cores. Their
processors differ by up to a factor of 2. Each figure is one run. [docs/performance.md](../docs/performance.md) has the
current figures.

## Where the CPU goes

A saturated machine with 400 nodes, during the search of a `hubs` backlog, in percent of both cores:

| Consumer | Share |
|---|---|
| The tunnel process | 23 to 26 |
| Time stolen by the hypervisor | 13 to 22 |
| The VM's own services | 20 to 30 |
| Kernel workers and soft interrupts | 15 to 20 |
| The nodes | 18 (7,290 CPU seconds in 203 s on 200 cores) |

Such a machine sends 3,200 to 3,800 messages a second during a search and up to 4,800 during planning, nearly each in its
own frame, and each frame causes about 0.7 bare TCP acknowledgements. With ten machines it was 5,000 to 7,000 frames: a
tenth of the traffic stays on the machine, and the tunnel has fewer peers. Commits hardly count, at 200 to 900 a second.
So the network of 100 machines carries 1.1 to 1.6 messages per trustline and second, and **the time to 90% is the
message count divided by that rate**. Thirty seconds allow under 50 messages per trustline.

I suspected the harness's polls. The harness and the nodes' HTTP threads together had under 6% of a profile's samples.

Delaying the bare acknowledgements ([runtime.md](runtime.md)) was expected to pay behind a tunnel. It did not. Two groups of
ten machines ran `uniform` with 4,000 firms once with and once without it: 1.50 and 1.60 messages per trustline and
second with, 1.55 and 1.49 without. A link carries about one frame a second, so an acknowledgement rarely finds a frame
to travel with. The times to 90% (51 and 56 s against 57 and 96 s) followed the number of messages that planning
happened to need, which shows how much one run can differ from the next.

## Placing the firms

Firms were first dealt out to the machines in turn. The machine of the 10,000-link hub then had 16,000 trustline ends
against 6,000 on the others, and 500 runnable threads. Its priority of nice -14 is worth only 23 ordinary nodes, so the
hub got under 3% of a core, and every loop through it waited. The launcher now balances trustline ends, which gives that
hub a machine to itself. The same workload (`hubs`, seed 31):

| Placement | Connect (s) | Score at 62 s | At 103 s | At 149 s | To 90% |
|---|---|---|---|---|---|
| In turn | 80 | 41% | 58% | 67% | stopped |
| Balanced | 38 | 57% | 76% | 86% | 182 s |

The balanced run started its lifts later, at 28 s against 16 s. About 900 of the hub's links had reconnected by then,
and each reconnection restarts the plan of that link. The likely cause is the burst at the switch to clearing, which
queues in the hub's tunnel for longer than a ping may take.

## What 40,000 firms showed that 4,000 did not

**Shedding destroys searches.** Of the 196 messages per trustline until 90%, 126 were probes and 18 were answers to
shed probes: 390 probes for each lift. Every machine sheds by its own delay, so a tree that is six hops deep loses 14% at
each hop, and two such trees rarely meet. The simulator reproduces the real machines with `--firms-per-host 400
--frame-ms 0.22 --sync-ms 1`, so the sweep ran there (`uniform`, 40,000 firms):

| Change | Score at 110 s | Seconds to 70% |
|---|---|---|
| None (120 s) | 67% | not reached |
| Peak delay capped at 60 ms rather than 28; or an eighth of the search rate; or claims down to 30% of the floor (120 s) | 64 to 68% | not reached |
| Shed from 100 ms of queueing rather than 25 (120 s); **chosen** | 84% | 85 |
| The same from 200 ms, peak capped at 60 ms (100 s) | 75%, with 3,400 aborts | 92 |
| 100 ms, and a search rate divided by the budget | 81% | 87 |
| The same with an eighth of the rate, and a budget margin of 5 rather than 3.5 | 86% | 78 |
| The same with a margin of 7 | 87% | 75 |
| The same, shedding from 50 ms | 80% | 77 |
| The same, shedding from 25 ms | 70% | not reached |

I expected a lower search rate to relieve the machines. It did not: the threshold falls until the rate is back, and the
machines stay saturated in every row. A margin of 7 with that lower rate, shedding from 50 ms, made three shapes of 4,000
firms about 20% slower, because a large budget there returns more matches than an origin can claim. Longer branches, a
shorter half-life and wider fan-out at hubs gained nothing. Shedding from 100 ms changed nothing at 4,000 firms.

**Live invoices kept the plan from converging.** With 150 invoices a second from the switch to clearing, `uniform` stood
at 0.00% after 103 s, with two lifts. The machines were saturated with 144 `level` and `request` messages per trustline,
and the invoice p99 was 1.3 s. With invoices deferred under a lease (commit d58ad2e, shedding from 100 ms), `hubs` went from 0
to 71% between 40 and 88 s. Then a second plan began although invoices still flowed, and stopped all lifts until the
run was ended at 130 s. With leases that allow for queueing (142f306) it reached 83% at 82 s.
[planning.md](planning.md) has the design.

**The tail came in waves,** which [congestion.md](congestion.md) later solved. In every backlog of `hubs`, `tiers` and `uniform` since d58ad2e, with or without
invoices, lifts stopped about 85 s after the switch, at scores from 65 to 87%, and the whole network planned again. My guesses of an expired lease and of a scheduled
batch were wrong for the runs without invoices. A longer memory of lifts (7eba9cf) cured a similar stall in the simulator,
but not this one. Counters from every tenth node of that run showed what the simulator's equal machines lack. Six of the
100 machines sent nearly all `Congestion` messages, up to 8,300 for each node against a median of about 6, and about 22,000 links
had timed out. Each of those drops its plan, which makes new excess. The run with shedding from 25 ms had no waves up to
its end at 92%, so the faster start probably has this price.

| `hubs`, seed 101 | To 90% | Score at 300 s | `level` and `request` per trustline | Aborts | Oldest reservation | Hub's memory |
|---|---|---|---|---|---|---|
| 7eba9cf, run for 600 s | 151 s | 95% | 210 | 5,011 | 56 s | 128 MB |
| Links time out after 30 s rather than 7, and lifts are remembered four times as long under load; run for 300 s | 133 s | 97.1% | 20 | 14,932 | 125 s | 204 MB |

Both changes were in one run, for lack of machine time. It was not adopted: it exceeds the hub's 150 MB, and a paused node
would stay in the plan for 30 s. It does show that the re-planning is avoidable. What is missing is a way for a few slow
machines to slow everyone's searches before their queues reach seconds.

## Faults on ten machines

2,000 firms of the `hubs` shape, 20 ms round trip.

| Commit | Faults | Result |
|---|---|---|
| About 560bc47 | 75 invoices a second; a power loss, a machine paused for 30 s, a partition into halves for 30 s | P1 to P5 held. 8,250 of 8,250 invoices saved, no split, live score 96.96%, 90% after 94.6 s, p99 1,224 ms |
| 0214c8c | One machine paused and another cut off, both for 240 s, 13 s into a backlog | **P3 broken.** 56 splits, all shown by their nodes, but one at a reachable firm |
| 4558b53 | The same, 12 s into the backlog | P1 to P5 held. 2 splits, both at unreachable firms and shown by their nodes. Hardly any lift had begun, so this shows little |
| 7eba9cf | The same, once lifts were under way | **P3 broken.** 164 splits, all shown, but two at reachable firms |
| 461f6c4 | The same | P1 to P5 held. 58 splits, all at unreachable firms and shown |

In the first of these outages, the firm sat between a cut-off and a paused neighbour. It aborted after its deadline, and the paused neighbour's late
commit prevailed. By the rules that is only possible if the firm took itself for paused too, for which one timer that was
208 ms late sufficed, at any time in about 100 s. The pings of the overdue lifts, 73 per trustline, made such a delay
likely. The simulator had not found this, because it took two long outages and a short one on one loop. Now a short gap counts only if it can have caused
the disagreement, and the pings to sampled peers stop at the deadline.

The two firms of the run on 7eba9cf are another case. Each had a downstream neighbour that was cut off after its commit, and 6 of
its 13 or 11 remote peers were on the failed machines. Presumably four of its seven sampled peers were among them, so it could
not tell that it was reachable, and the neighbour's commit prevailed. That is the documented limit, but it needs only about
half of a firm's peers, and it hit 2 of about 80 split lifts with a fifth of the machines down. A gap now needs over three quarters of the
sample to be silent. The one run since then passed, but its 29 or so split lifts would often have done so at the old rate too.

## Measuring live runs

With `--target-percent`, a live run lists every trustline after its last invoice and computes an optimum on host 0. On
saturated machines the hosts' heartbeats then stalled for over 10 s, and hosts counted as faulted. The live runs of 40,000
firms therefore end by a timeout; their score comes from the logs either way.

A steady state needs debts that are already cleared, which would take ten minutes of clearing before each run. So the
generator can subtract the optimum from the backlog. Those debts have no cycle at all, which makes the test easier than a
network that is 99% cleared, and 90 s of invoices close few loops.

## The walks on 100 machines

The walks replaced the searches on the strength of the simulator, so these are their first runs on many machines. All ran
on the same 100 two-core machines, in the order given, with a 20 ms round trip, release builds and no books database. The
walks are commit 1058fbe unless another is named. Each figure is one run, not the three alternating runs that a comparison should have.

```sh
sinbrook testnet generate hubs --firms 40000 --seed 1704 --output-directory workload
sinbrook testnet run workload --directory network --hosts hosts.txt --host-index INDEX --target-percent 99 --timeout-seconds SECONDS
```

| `hubs`, seed 1704 | To 90% (target: 30 s) | To 99% | Messages per trustline until 90% | Lifts (mean hops) | Oldest reservation | Promises |
|---|---|---|---|---|---|---|
| Searches, 827700f | 79.1 s | 147.8 s | 78.8 | 107,022 (13.8) | 37 s | P1 to P5 hold |
| Walks | 113.8 s | 98.5% at the timeout of 180 s | 62.1 | 59,774 (19.2) | 13 s | P1 to P5 hold |
| Walks, with a power loss and `--target-percent 90` | 84.1% at the timeout of 200 s | | 138 until the timeout | 33,154 (15.9) | 52 s | P1 to P4 hold; **P5 broken** by that score |

**The walks sent a fifth fewer messages and took 44% longer.** So the time is not simply the message count divided by a
fixed rate. Once lifts had begun, the searches moved 200,000 to 340,000 messages a second, and the walks 110,000 to 170,000.
The walks also began later: they had cancelled 1% after 30 s, and the searches after about 22 s. I did not find the cause of the
lower rate. The median machine was 86% busy in the half minute before the score reached 58%.

| Messages per trustline, whole run | `probe` | `hints` | `level` | `push` | `request` | `receipt` | `claim` | `lift` | `entries` | All |
|---|---|---|---|---|---|---|---|---|---|---|
| Searches | 58.7 | | 8.2 | 6.5 | 3.3 | 1.5 | 5.5 | 8.4 | 9.0 | 128 |
| Walks | 10.7 | 9.2 | 15.4 | 7.9 | 1.1 | 4.1 | 3.8 | 6.1 | 7.4 | 85 |
| Walks, with a power loss | 10.3 | 8.7 | 58.2 | 28.3 | 2.1 | 6.6 | 1.8 | 2.8 | 3.3 | 138 |

**A power loss of 2% of the machines stalled the whole network for 90 s.** Two machines lost power 47 s after the switch, at a
score of 29%, and were restarted at once. The score reached 63% at 87 s, but only 69% at 158 s and 72% at 178 s. The machines were
saturated when the stall began, and the extra messages were `level` and `push`: the network planned again, at about three
times the cost of all planning in the run without a fault. No lift split.

That run was the rehearsal for 1,000 machines, and had to reach 90%. **The run on 1,000 machines was therefore not made.**

Commit 82d325a keeps the plan of a failed link, which I expected to cure the stall. It did not. With the same workload and the same
fault at 47 s, the score was 73.4% at 76 s, 74.8% at 157 s and 88.3% at the timeout of 200 s. In between, as few as 9 nodes were busy,
while the network sent up to 270,000 messages a second. There were 67.3 `level` and 22.7 `push` messages per trustline. P1 to P4 held,
with no split. The searches were not run with this fault.

**Invoices still wait behind clearing.** Commit 1058fbe ran `hubs` with `--seed 1719 --live-rate 150 --live-seconds 120`, until 60 s
after the last invoice. All 18,000 invoices were saved. Their latency had a p50 of 37 ms, a p99 of 647 ms and a maximum of 3.0 s,
which misses the targets of 100 ms and 1 s. The searches had a p99 of 1,732 ms on other machines and another seed. Clearing was still under
way at the timeout, with 97.3% of the optimum of all invoices and a live score of 81.7%, so the report counts P5 as broken. P1 to P4 held.

**Other shapes** ran on commit 82d325a with `--seed 1730`. All miss their targets. The searches' figures are earlier ones, from
other machines and seeds, so small differences mean nothing.

| Backlog | Target | To 90% | Searches | To 99% | Searches | Messages per trustline until 90% | Searches |
|---|---|---|---|---|---|---|---|
| `tiers` | 30 s | 75.4 s | 68 s | 134.9 s | 130 s | 49.1 | 71 |
| `uniform` | 60 s | 108.7 s | 125 s | 97.7% at the timeout of 200 s | 372 s | 70.6 | 120 |
| `hubs --amounts-by-size` | 30 s | About 150 s | 168 s | Stopped at 91.4% | | About 36 | |

- P1 to P5 held on `tiers`.
- `uniform` lost a machine permanently after about 80 s, which was not planned. P1 to P5 held on the other 99, and 254 lifts stayed open
  beside it. Clearing did not stall, which suggests that the stall above comes from the restart rather than the outage. The shape differs too.
- The run with `--amounts-by-size` was stopped before its logs were checked, so its figures come from the progress lines. It stood at
  4% after 76 s, with about 35,000 messages a second, an eighth of what the machines carry.
- In all these runs, the first 1% took at least about 30 s, which is the whole of the 30 s target.

## Shared plans on 100 machines

Commit fa6dbdd without LTO, and with a temporary patch that reads the pacing constants from the environment. 100 two-core machines, a 20 ms
round trip, one run each. P1 to P4 held in all five.

```sh
sinbrook testnet generate hubs --amounts-by-size --firms 40000 --seed 2145 --backlog-per-firm 8 --output-directory workload
sinbrook testnet run workload --directory network --hosts hosts.txt --host-index INDEX --target-percent 90 --timeout-seconds 70
```

| Backlog | To 1% | To 50% | To 90% (target: 25 s) | Frames per trustline |
|---|---|---|---|---|
| As committed | 19.4 s | 24.0 s | **48.0 s** | 22.7 |
| Four times the [admission limit](invoice-latency.md) | 17.0 s | 22.3 s | 48.3 s | 23.9 |

So the admission limit costs no time here. Planning sent two thirds of the messages. During the lifts, the median machine was 55 to 60% idle and
that of the largest hub 20%.

| With `--live-rate 150 --live-seconds 60` and `--timeout-seconds 1` | p50 (ms) | p99 (target: 100) | At hubs | Elsewhere | Slowest | Hindsight score |
|---|---|---|---|---|---|---|
| As committed | 29 | **121** | 164 | 100 | 292 | 93.3% |
| 2.4 runnable threads for each core instead of 4 | 30 | 122 | 219 | 86 | 260 | 91.2% |
| The largest hub pauses from 15 to 45 s, and two machines lose power at about 27 s; the other trustlines | 31 | 111 | | | 311 | **40.0%** |

- The largest hub's machine had the highest p99. In the second run it was 82 to 95% busy for 29 s, with about 10,000 packets a second in each direction.
- The two machines needed 27 and about 50 s to restart their 400 nodes, so 44 invoices were unanswered when the third run ended. All lifts stopped after
  about 47 s, when a batch began. Commit e7d2931 removes the presumed cause, and this run was not repeated.

Not run: the comparison with 4d469f9, `hubs` and `tiers` without amounts by size, the times to 99% and to silence, and a reference with clearing off.

### Steady trade

The same build with `--books`, but 2,000 firms on five machines, at the same rate for each machine. The workload has `--seed 2146 --cleared-backlog
--live-delay-seconds 30` and 560 s of invoices, or 120 s with clearing off. Its largest hub is a twentieth of that above.

| Invoices a second, per 40,000 firms | p99 (ms) | Clearing off | Slowest (ms) | Lifts | Hindsight score 1 s after the last invoice |
|---|---|---|---|---|---|
| 150 | 39 | 35 | 62 | 3 | 0.1% |
| 1,500 | 52 | 36 | 313 | 546 | 5.6% |

Both runs planned, the second one for its last 400 s. They lifted very little, for a reason that I did not find, so they say little about latency during a batch's lifts.

## 200,000 processes on 1,000 machines

Commit 669fedb, a release build, a 20 ms round trip, one run. Hosts 0 to 3 had four cores, hosts 4 to 9 two, and the others one.

```sh
sinbrook testnet generate hubs --amounts-by-size --firms 200000 --seed 2201 --backlog-per-firm 8 --output-directory workload
sinbrook testnet run workload --directory network --hosts hosts.txt --host-index INDEX --host-timeout-seconds 75 --target-percent 95 --timeout-seconds 150
```

| Seconds | 20 | 30 | 40 | 55 | 60 | 75 | 90 | 120 | 150 |
|---|---|---|---|---|---|---|---|---|---|
| Score (%) | 0 | 18 | 20 | 20 | 27 | 49 | 62 | 79 | 85 |

**The target of 90% in 90 s was missed,** and the run ended at 86.2%. **The planned power loss of ten machines came after the run had ended, so it is untested
at this size.** P1 to P4 held, and P5 is undecided. 107,979 lifts of 20.6 hops committed, 1,377 aborted and none split. The oldest reservation lasted 11 s.

- Four machines never reached many of the others, which was not planned. Their 2,215 trustlines (0.148%) stayed down and count against the score. No host was lost.
- Lifts stopped for about 20 s at 19.5%, while 700,000 messages a second continued. The run sent 24.3 `level` messages per trustline, against 9.6 with 40,000 firms,
  and 3.2 heartbeats without any live invoice. So the network planned again. I suspect the absent trustlines, and did not verify that.
- Connecting took 170 s, the backlog 20 s, settling 44 s and the check 23 s. The harness had 185 MB on the median host, and at most 529 MB.

The rehearsal had the same build and seed, with 4,000 firms on ten two-core machines, of which one lost power after about 27 s. It reached 90% in 31.0 s, and
P1 to P5 held. Lifts also stalled there, at 93% from about 50 to 75 s, once the restarted nodes were back.

## Five builds with 4,000 processes on one machine

The commands are in [docs/performance.md](../docs/performance.md). Each cell has seeds 2231, 2232 and 2233, whose files had equal checksums
for all builds. Commits 4d469f9 and ac091a4 alternated on one idle 32-core VM with a timeout of 50 s, and 711abf9 and a694ef5 on another with 45 s.
Commit 827700f ran on a third. The second VM's cores waited longer for their host: 6 to 199 CPU seconds for each seed and build, against 2 to 27.

| Backlog | To 1% (s) | To 50% | To 90% | To 99% | Messages per trustline until 90% | Lifts (thousands) | CPU (s) |
|---|---|---|---|---|---|---|---|
| 711abf9 | 4.5, 4.4, 4.3 | Not reached | 12.1%, 12.5% and 27.2% at the timeout | | About 1,000 until the timeout | 0.5, 0.5, 1.2 | 1,324, 1,289, 1,409 |
| 827700f | 2.6, 3.0, 2.4 | 8.3, 8.9, 7.4 | 14.3, 14.4, 12.4 | 21.6, 20.3, 19.1 | 81, 90, 78 | 14.0, 13.5, 12.7 | 430, 380, 370 |
| 4d469f9 | 4.1, 3.5, 3.2 | 9.4, 8.0, 6.7 | 17.6, 15.4, 15.0 | 24.0, 21.7, 20.2 | 73, 77, 74 | 11.7, 11.5, 12.3 | 378, 371, 346 |
| ac091a4 | 0.9, 1.0, 1.0 | 7.5, 7.6, 6.4 | 12.9, 13.4, 13.4 | 21.8, 21.5, **98.9% at the timeout** | 73, 76, 70 | 17.2, 16.5, 17.1 | 440, 452, 548 |
| a694ef5 | 1.1, 0.9, 0.9 | 7.1, 6.5, 8.4 | 14.4, 13.5, 14.9 | 29.8, 26.1, 28.2 | 74, 69, 78 | 15.8, 15.7, 16.5 | 516, 459, 498 |

| Burst | To 50% (s) | To 90% | Messages per trustline until 90% | Aborts | Invoice p99 (ms) |
|---|---|---|---|---|---|
| 4d469f9 | 4.1, 3.9, 4.1 | 12.1, 11.5, 13.0 | 141, 137, 140 | 345, 390, 742 | 197, 191, 195 |
| ac091a4 | 8.7, 10.3, not reached | 15.7, 16.1, **22.5% at the timeout** | 141, 183, not reached | 1,700, 3,057, 2,034 | 94, 88, 100 |
| a694ef5 | 5.0, 5.5, 7.3 | 15.5, 15.2, 16.3 | 152, 159, 166 | 1,750, 2,177, 1,319 | 84, 76, 70 |

P1 to P4 held in every run. In the stalled burst of ac091a4, the machine was 98% idle for about 40 s. Commit a694ef5 has the changes to leases
that followed from that run, so these seeds were not new to it. It did not stall, but three runs cannot rule out a stall that came once in three.
It takes 4 to 8 s longer to 99% than ac091a4 did on the two seeds where that finished. The cause was not isolated.

## A sweep of the constants on shared hosts

Nineteen variants of ef83a8b changed the walks' interval and margins, the reports, the announcements, the target's age and the planner's pause. Each
ran with 8,000 simulated firms and two seeds. Unchanged, 90% took 26 to 27 s with amounts by size, and 39 to 40 s on `tiers`. None was adopted.

- Half the contention margin was the best that still reached 99%, with 26 and 38 s. Rarer announcements and longer pauses saved no messages.
- Stopping more excess, and sooner, took 25 to 26 and 35 to 36 s, but `tiers` did not reach 99%.
- 3,000 real processes on one VM for each variant took 19 to 36 s, which does not separate the variants from the VMs' speeds.

## Commit 0fa6c89 on 100 machines

[The targets](targets.md) have the times. Until 90%, it sends 21 to 24 messages per trustline against 34 to 38 of 4d469f9, and nearly all of that gain is the
planner's. The run of 65 s stood at 81% after 30 s; its slow end is unexplained. The invoice p99 is 201 ms at hubs and 90 ms elsewhere. With the power loss,
the batch after the last invoice lifted nothing for about 45 s, and the report's oldest reservation on an unfaulted trustline was 40 s, which was not traced.

## Steady trade with the books on 100 machines

40,000 processes, seed 6102, and a batch after 130 s of trade. At 150 invoices a second the p99 of the whole run was 84 ms against 49 ms without clearing. From the
batch's start, the median p99 of a second was 78 ms, and it planned for about 45 s. At 1,500 a second the p99 was 131 ms, and no lift had begun after 60 s of
planning. Planning bounds a batch on shared hosts, however little debt it has. The run without clearing at that rate was cut off for lack of machine time.

## Long locks between firms that had no fault

`oldest_unfaulted_reservation_seconds` was 114 s among 200,000 processes when ten machines lost power, and 17 s among 40,000 when one hub was killed for 10 s.
The first guess was the measure, but it does count every firm of a host with an outage as faulted. It takes the maximum over all loops, while the bound of 10 s is for one failure on up to 12 hops.

In one simulated loop with default options, nodes lost power for 113 s:

| Hops | Failed positions | Longest lock between other nodes |
|---|---|---|
| 12 | 8, before it forwards | 8.2 s |
| 25 | 21, before it forwards | 24.5 s |
| 68 | 61, before it forwards | 37.7 s |
| 208 | 201, before it forwards | 74.1 s |
| 12 | 3 and 8, before 8 forwards or after all edges are reserved | 113.3 and 113.4 s |

One failure costs the reveal timeout plus the unlock delay. Between two failures, no node gets Cancel or the secret, so those edges wait for one of the two.
The large run committed loops of up to 208 hops, and about 10% of loops of its lengths have two or more firms among a random 2%. Its machines were synced again after 109 to 118 s. The smaller run had loops of up to 68 hops.
So these cases can account for both figures. The reports name no lift, and the two reservations themselves were not traced.
