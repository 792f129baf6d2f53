# Performance of the first release

These figures are those of 827700f and its predecessors, with the tree search.

Each figure is one run. The
[score](../docs/testing.md#the-report) is the share of the optimum that was cancelled. A live run's score and times start at its
last invoice. On rented VMs, the times of two equal runs have differed by up to 70%.

The test network starts nodes without address space randomization, and gives hubs and its own driver a higher CPU
priority ([why](../docs/testing.md#the-report)). The baseline, commit 711abf9, does neither, so part of each gain over it comes
from the launcher.

## Targets

| Run | Target | Measured | |
|---|---|---|---|
| 4,000 processes on 32 cores, eight shapes | 90% in 30 s; 99% in 120 s | 7 to 20 s; 10 to 37 s | met |
| | 90% in 15 s | In 3 of the latest 6 runs; the others took 16 to 17 s | **missed** in half |
| | 3 times as fast as the baseline | Over 3.7 times on `uniform` and `hubs`; the baseline was not run on the others | met on those two |
| 1,000 processes, eight shapes | Backlog 99%, live 95%, then silence | At least 99.7% and 98.7% on idle machines, 99.1% and 96.1% on a shared one; no message and no CPU time afterwards | met |
| 40,000 processes, backlog | 90% in 30 s | 26 s on `deep`; 68 to 169 s on the seven other shapes | **missed**, except `deep` |
| The same, `deep-backward` | 90% in 120 s | 78 s | met |
| The same | 99% in 600 s | 40 to about 484 s on six shapes; the other two were not run that far | met on six |
| The same with 150 invoices/s | Invoice p99 100 ms, hubs too | 1.7 s; hubs 1.2 s | **missed** |
| | No invoice refused | 0 of 18,000 | met |
| | P5: 90% in 600 s | 86 s after the last invoice | met |
| Steady state, 150/s and 1,500/s | p99 at most twice that with clearing off | 180 ms against 45 ms; 152 against 43 | **missed** |
| | Live score 95%, hindsight 90% | 99.3% and 98.7%, for both scores | met |
| Steady state, power loss and hub pause | p99 on other trustlines at most doubles; P1 to P5 | 138 ms against 125 ms; all hold | met, but no lift was open |
| Messages per trustline until 90% | 50 on `hubs` and `tiers`, 200 on `uniform` | 80, 71 and 120 at 40,000 firms | **missed**, except `uniform` |
| Messages per invoice, steady state | 300 | 365 and 476 | **missed** |
| Private memory | 5 MB; 150 MB with 10,000 trustlines | At most 4.3 MB at 40,000 firms; 133 MB | met, except after large batches |
| | Flat as history grows tenfold | 2.3 to 2.4 MB at a fixed batch size; but a tenfold backlog raises the median from 2.0 to 2.8 MB | **missed** for backlogs |
| One hub, [batch API](../docs/performance.md#a-distributor) | 10,000 invoices/s | 19,000 to 65,000 with up to 280 trustlines in a batch; with 1,000, one client gets 6,000 to 8,400 | **missed** for spread batches |
| Ten machines, faults of up to 30 s | No loss, no split, 90% | 8,250 of 8,250 saved, no split, 98.9% | met |
| Ten machines, two outages of 240 s | Only unreachable nodes are split, and they show it | 94 splits, all at unreachable firms and shown | met in one run |
| 1,000 machines | 90% in 120 s | Not run, because the targets for 100 machines do not hold | **missed** |

![The score over time](score.svg)

The left panel shows why the nodes plan before they lift. *Without the plan* is the same code with a temporary patch that
offers whole debts to the search, which then cancels the widest cycles that it finds. After 120 s it stands at 86% on
`hubs` and 76% on `tiers`. The workloads have `--seed 51 --backlog-per-firm 8`, and `sinbrook simulate` has its default options.

## 4,000 processes on one machine

An idle 32-core AMD EPYC VM, release builds. Commit fea44a3 and the baseline ran alternately, on seeds 71, 72 and 73.
P1 to P5 held in every run of fea44a3.

```sh
sinbrook testnet generate SHAPE --firms 4000 --backlog-per-firm 10 --seed SEED --output-directory workload
sinbrook testnet run workload --directory network --report report.json --target-percent 99
```

| Shape | To 90% (s) | To 99% (s) | Messages per trustline until 90% | Baseline's score after 75 s |
|---|---|---|---|---|
| `uniform` | 13.4, 13.7, 14.7 | 20.9, 20.8, 22.3 | 85, 85, 97 | 21%, 19%, 23% |
| `hubs` | 20.2, 12.9, 13.6 | 31.2, 19.4, 20.6 | 78, 88, 83 | 30%, 12%, 25% |
| `tiers`, seed 71 | 11.9 | 23.0 | 70 | |
| `regions`, seed 71 | 16.2 | 37.4 | 101 | |
| `long-loops`, seed 72 | 14.3 | 19.5 | 109 | |
| `deep-backward`, seed 72 | 6.9 | 10.0 | 94 | |
| `bridges`, seed 73 | 12.8 | 21.2 | 96 | |
| `deep`, seed 73 | 8.4 | 11.7 | 25 | |

Commit 2b9faa6 ran on another such VM, alternately with commit f603331, whose backlog times it matches within the noise. The
burst adds `--live-rate 150 --live-seconds 25`, and has `--timeout-seconds 40` in place of the target.

| Workload, three seeds | To 90% (s) | To 99% (s) | Invoice p50 / p99 (ms) |
|---|---|---|---|
| `hubs`, seeds 301 to 303 | 13.1, 14.3, 15.8 | 20.8, 20.7, 25.0 | |
| `uniform`, the same seeds | 16.0, 16.9, 13.7 | 23.9, 25.0, 20.9 | |
| `hubs` burst, seeds 311 to 313 | 17.4, 16.6, 15.9 | 28.1, 25.5, 29.3 | 6 / 249, 7 / 411, 6 / 208 |

## 40,000 processes on 100 machines

Two-core VMs (AMD EPYC, 8 GB), with a 20 ms round trip between any two. Their traffic passes through a tunnel on the same
cores, and their speeds differ by up to a factor of 2. The largest hub has 10,000 trustlines and a machine to itself.
Commit 2b9faa6, release build. P1 to P5 held in every run that was checked, and no invoice was refused.

```sh
sinbrook testnet generate SHAPE --firms 40000 --seed SEED --output-directory workload  # 300,000 trustlines, 2 million invoices
sinbrook testnet run workload --directory network --report report.json --hosts hosts.txt --host-index INDEX --target-percent 99
```

| Backlog | Seed | To 90% (s) | To 99% (s) | Messages per trustline until 90% | Lifts (mean hops) |
|---|---|---|---|---|---|
| `hubs` | 311 | 77 | 144 | 80 | 110,964 (13.7) |
| `uniform` | 312 | 125 | 372 | 120 | 72,713 (33.7) |
| `tiers` | 313 | 68 | 130 | 71 | 62,392 (16.8) |
| `deep-backward` | 314 | 78 | 98 | 98 | 3,865 (23.5) |
| `deep`, until silence after 85 s | 317 | 26 | 40 | 22 | 2,669 (11.6) |
| `bridges`; a machine was lost, so the logs were not checked | 316 | 96 | about 484 | | |
| `regions`* | 202 | 169 | stopped at 92% | 161 | 110,696 (10.3) |
| `long-loops`* | 202 | 165 | stopped at 92% | 172 | 44,002 (24.4) |

\* Commit 8ff985f, built with `--profile profiling`, and `--backlog-per-firm 8`.

The slowest machines are saturated, and set the pace of the searches. The first plan takes 15 to 65 s of the time. With a
machine for each firm, the simulator takes 12 to 14 s to 90% on `hubs` (three runs, `--seed 5 --backlog-per-firm 8`).

The live runs use `hubs` and no `--target-percent`. The burst adds `--seed 315 --live-rate 150 --live-seconds 120`. A
steady state adds `--seed 318 --backlog-per-firm 8 --cleared-backlog --live-delay-seconds 30 --hot-trustlines 5 --live-seconds 90 --live-rate RATE`,
whose hot trustlines get 50 more invoices a second. Its messages count from the first invoice to the end of the run.

| Run | Invoice p50 / p99 (ms) | Hubs p99 | p99, clearing off | Live score | Hindsight | To 90% (s) | Messages per invoice |
|---|---|---|---|---|---|---|---|
| Burst, 150/s | 96 / 1,732; 1 timeout | 1,231 | | 98.9% at 240 s | 99.6% | 86 | |
| Steady, 150/s | 27 / 180 | 151 | 45 | 99.3% | 99.3% | 34 | 365 |
| Steady, 1,500/s* | 26 / 152 | 137 | 43 | 98.7% | 98.7% | 87 | 476 |
| Steady, 150/s, with faults* | 26 / 138 on the other trustlines | | | 99.4% | 99.4% | 34 | 401 |

- The rows with * are from commit 7eba9cf and seed 106, on other machines, where 150/s without faults had a p99 of 125 ms.
- The faults are a power loss of one machine, restarted after 10 s, and a 30 s pause of the largest hub. No lift ran during
  them: in a steady state this short, the nodes defer new debt until invoicing pauses.
- Half of the messages at 150/s are the heartbeats of that deferral.
- The runs with clearing off sent invoices for 60 s on the same machines.

## Faults on ten machines

The same kind of VM, with 2,000 firms of the `hubs` shape. The faults begin in the middle of the backlog. Commit 2b9faa6.

| Faults | Options of `generate` | Result |
|---|---|---|
| A power loss, a machine paused for 30 s, a partition into halves for 30 s | `--seed 333 --live-rate 75 --live-seconds 110` | P1 to P5 hold. 90% after 41 s. Invoice p99 872 ms on the other trustlines. The longest reservation took 235 s |
| One machine paused and another cut off, both for 240 s | `--seed 332 --backlog-per-firm 10 --live-rate 7.5 --live-seconds 280` | P1 to P5 hold. 94 splits, all at firms on those two machines, whose nodes show them. [Limit 2](../docs/promises.md#limits) can still split a reachable firm |

## 1,000 processes on one machine

An idle 8-core VM for each shape, commit c6301cd. The backlog uses `--firms 1000 --seed 111`, and the live run
`--seed 112 --live-rate 40 --live-seconds 30`. Each ran until silence. P1 to P5 held, and no ordinary node exceeded 3.4 MB.

| Shape | Score | To 90% / 99% (s) | Messages per trustline until 90% | Silent after (s) | Live score | To 90% (s) | Invoice p99 (ms) |
|---|---|---|---|---|---|---|---|
| `uniform` | 99.8% | 9.4 / 14.8 | 46 | 43 | 99.8% | 10.1 | 115 |
| `hubs` | 99.7% | 9.2 / 13.8 | 46 | 46 | 99.4% | 11.0 | 106 |
| `tiers` | 99.7% | 11.0 / 15.5 | 46 | 68 | 99.5% | 10.1 | 126 |
| `regions` | 99.9% | 9.8 / 16.5 | 59 | 45 | 99.9% | 16.5 | 159 |
| `bridges` | 99.8% | 10.8 / 16.5 | 55 | 79 | 98.7% | 13.7 | 155 |
| `long-loops` | 100% | 10.1 / 14.3 | 96 | 35 | 100% | 18.0 | 119 |
| `deep` | 100% | 8.2 / 13.8 | 33 | 14 | 100% | 0 | 144 |
| `deep-backward` | 99.8% | 10.9 / 14.0 | 118 | 29 | 99.9% | 16.8 | 234 |

Commit cd12a37 ran the same shapes four at a time on one 32-core machine and disk (`--seed 401`, 20 s of invoices). The backlogs
reached at least 99.1% and the live runs 96.1%. Three of the 16 were not yet silent at their timeout of 150 s.

| Failure at scale (`--seed 113`) | Result |
|---|---|
| `probe-storm`, 150 invoices/s | Invoice p99 65 ms, against 11 ms with clearing off. The busiest node handled at most 2,454 messages a second |
| `hub-contention`, 150 invoices/s | 2,000 lifts through one hub, none aborted, no invoice refused. Invoice p99 69 ms at the hub |
| `ring`, 144 firms, `--faults-in-lifts` | Each of the 12 positions paused for 30 s: no split, and the other edges were free within 8.2 s |

The memory row of the targets compares `hubs` with `--backlog-per-firm` 50 and 500. A node keeps the memory of its largest
batch, so with 50,000 the largest ordinary node had 6.7 MB ([journal](runtime.md)).

## A disk with a 10 ms sync

Simulated, with a machine for each firm and a 20 ms round trip: `sinbrook simulate workload --sync-ms 10`, commit c6301cd.

| Workload (`--backlog-per-firm 8`) | To 90% (s) | With the default of 2 ms |
|---|---|---|
| `hubs`, 4,000 firms, seed 51 | 8.5 | 7.4 |
| `tiers`, 4,000 firms, seed 51 | 7.7 | 7.0 |
| `uniform`, 40,000 firms, seed 102 | 10.7 | not measured |

## Roofline

| Cost of a lift | For each hop | For 12 hops |
|---|---|---|
| Messages: match, claim, reserve, signal and settle | 8 | 96 |
| Signatures (25 µs) and verifications (50 µs) | 4 and 4 | 3.6 ms of CPU time |
| Syncs | 4.1; about 1 when a busy disk makes lifts share them | 12 to 49 |
| Round trips in sequence: search and match 0.5, claim 0.5, reserve 1.25, commit 0.25 | 2.5 | 0.6 s at 20 ms |
| Probes to find the loop | | About 2 × √firms at best, shared by the lifts of one search |

| Limit | Capacity | Need for 90% | Least time | Measured |
|---|---|---|---|---|
| One disk under 4,000 nodes | 7,000 to 11,000 commits/s | 90,000 hops at 1 commit | 8 to 13 s | 13 to 15 s on `uniform` |
| 100 two-core machines | 350,000 to 420,000 messages/s | Per trustline on `uniform`: 40 to plan, 50 to search, 10 to lift | 70 to 85 s | 125 s |
| The hub with 10,000 trustlines | About 20,000 messages/s, sent and received | 100 messages on each of its trustlines | 50 s | 77 s |

The need of the search is that of a sequential program without contention ([journal](search.md)). So this
design cannot reach 30 s on those machines, which spend four fifths of their CPU time on the tunnel, the hypervisor and
their own services ([journal](scale.md)). With a machine for each firm, round trips are the limit instead.
