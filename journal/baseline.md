# The baseline

Commit 711abf9 is the first that does the whole job on real processes. Later versions are measured against it.

## 1,000 processes on a busy machine

One run each of a release build on a 32-core VM that was shared with builds and other test networks. The load column is
the one-minute load average just before the run. The times show that load as much as the code, and are no basis for a
comparison. They come from polls, which lag by up to a second.

```sh
sinbrook testnet generate SHAPE --firms 1000 --seed 1 --output-directory workload  # live: --live-rate 40 --live-seconds 20
sinbrook testnet run workload --directory network --report report.json --timeout-seconds 120
```

| Backlog | Load | Score | To 90% (s) | To 99% (s) | Messages per trustline to 90% | Lifts (mean hops) | Aborted | Silent after (s) |
|---|---|---|---|---|---|---|---|---|
| uniform | 72 | 99.88% | 8.1 | 13.1 | 146 | 4,781 (17.2) | 0 | 29.9 |
| hubs | 325 | 99.78% | 14.4 | 23.7 | 214 | 6,011 (16.2) | 133 | 47.4 |
| tiers | 547 | 99.83% | 12.1 | 15.3 | 116 | 2,221 (15.9) | 0 | 20.1 |
| regions | 640 | 99.83% | 25.4 | 35.4 | 361 | 5,952 (17.5) | 1,008 | 63.1 |
| long-loops | 382 | 79.35% | not reached | not reached | not reached | 3,487 (16.0) | 25,033 | not reached |
| deep | 680 | 100.00% | 4.8 | 5.0 | 17 | 15 (4.3) | 0 | 5.8 |
| deep-backward | 225 | 100.00% | 14.1 | 18.9 | 248 | 1,316 (38.3) | 0 | 27.9 |

| Backlog and live | Load | Live score | Hindsight | To 90% (s) | Invoice p50 / p99 (ms) | Lifts (mean hops) | Aborted | Silent after (s) |
|---|---|---|---|---|---|---|---|---|
| uniform | 114 | 99.68% | 99.48% | 11.1 | 6 / 175 | 5,212 (19.7) | 1 | 48.1 |
| hubs | 5082 | 99.55% | 99.42% | 11.8 | 8 / 252 | 5,511 (18.8) | 0 | 60.1 |
| tiers | 747 | 99.59% | 99.24% | 10.8 | 30 / 620 | 2,484 (18.6) | 1 | 35.0 |
| regions | 185 | 94.24% | 98.84% | 114.5 | 528 / 2731 | 6,409 (10.8) | 12,255 | not reached |
| long-loops | 451 | 100.00% | 99.38% | 51.4 | 137 / 599 | 8,145 (18.1) | 2,179 | not reached |
| deep | 858 | 100.00% | 99.21% | 0.2 | 8 / 586 | 18 (4.1) | 0 | 0.2 |
| deep-backward | 107 | 100.00% | 100.00% | 14.1 | 36 / 699 | 1,669 (39.2) | 0 | 32.9 |

P1 to P4 held in all 14 runs, and no invoice was refused. An ordinary node had at most 3.9 MB of private memory. Each
network that fell silent then sent no message and used no CPU time in the 2 s observed.

Two runs missed their target when they were cut off after 120 s: the `long-loops` backlog (99%) and the live `regions`
run (95%). In both, most lifts aborted. This version collapses when the CPU is short. Neither run was repeated. An earlier
live `regions` run is left out, because its data directories were deleted by mistake while it ran.

## 1,000 processes on a quiet machine

One run each on an otherwise idle 8-core VM, one VM for each shape. The backlog runs use `--seed 21
--backlog-per-firm 10`, and the live runs `--seed 22 --live-rate 40 --live-seconds 30`. Commit 678c5f5 ran the same
backlogs for comparison. Its launcher also turns off address space randomization and raises the priority of hubs and of
the harness, and its times come from the logs. The baseline has none of that, so part of the gain is the harness's.

| Shape | Baseline: to 90% / 99% (s) | 678c5f5 | Baseline, live: to 90% (s) |
|---|---|---|---|
| uniform | 16.2 / 28.0 | 8.9 / 15.6 | 23 |
| hubs | 11.2 / 18.4 | 7.1 / 10.8 | 14 |
| tiers | 11.8 / 22.7 | 9.4 / 28.9 | 12.8 |
| regions | 12.6 / 23.9 | 7.2 / 15.4 | 14.8 |
| bridges | 12.0 / 22.4 | 5.7 / 18.4 | 15 |
| long-loops | 27.6 / 54.4 | 13.1 / 25.6 | 33; the run ended at 93% |
| deep | 5.6 / 6.1 | 3.3 / 4.9 | 0.2 |
| deep-backward | 20.7 / 30.2 | 12.5 / not reached (98.9%) | 16 |

## 4,000 processes on ten two-core machines

With a 20 ms round trip, the baseline collapsed: 0.2% of the optimum after 120 s, with 127 lifts committed and 14,715
aborted. That is the load per machine of 40,000 firms on 100 machines, so the baseline was not run at that size.

## 4,000 processes on one idle 32-core machine

After 75 s the baseline had cancelled 12 to 30% of the optimum in six runs of `uniform` and `hubs`. Each run had at most
1,300 committed lifts and about 90,000 aborted ones. [docs/performance.md](../docs/performance.md) has the command.
