# Measuring a working day

## Problem

A backlog was cleared to 99% in seconds, and the hindsight score of steady trade was taken after every firm had returned and the
network had fallen silent. Neither shows what a firm has at the end of its day.

## The score

Let U be a day's opening balances plus its documents. The score is what lifts have taken off the sum of |U| at closing time, as a share of
U's maximum circulation.

| Question | Options | Choice |
|---|---|---|
| Which documents count | The saved ones; all that were sent | All. With only the saved ones, a design that refuses or delays invoices has a smaller optimum and a better score. The balance at closing time is U plus the lifts' effect, so an unsaved invoice is debt in both sums |
| Closing time | The end of the last fault; the last invoice; a file | `days.csv`, or else the last invoice. The end of the last fault would count what returning firms clear |
| A lift that is half settled at closing time | Its settled edges; all or none | All, as in the other scores. Half a lift moves debt along a path, which no optimum includes |
| Several days | One U for all; one for each day | One for each day, from the run's own opening balances, because no correction crosses a cut-off |
| The reference | A solver with final lifts; one that can correct | One that can correct, on the trustlines whose firms are both online. The solver with final lifts is no upper reference: the existing `central_hindsight_percent` shows it |
| Bank payments | What is open when the debtor pays; a fixed amount | Fixed, so that two designs get the same documents. It is the part of the backlog that an optimum leaves, so the optimum is unchanged |

The reference is greedy: it does not know who will leave next, so it is no upper bound. It skips the runs before the last one with every firm
online, because that run corrects them all. A day without absences therefore costs one run instead of 60.

The simulator's clock starts at 00:00 UTC, which would put the cut-off into the morning peak of every day after the first. With `days.csv` it
waits until 09:00.

## Release 0.4.0

The release's nodes with this generator and report. 500 firms, `--backlog-per-firm 8 --cleared-backlog --live-delay-seconds 30 --live-rate 0.29
--seed 4101`, 10 hours, one simulation each.

| Day | Day score | Reference | After all return | Refusals | Messages; hops per invoice |
|---|---|---|---|---|---|
| `uniform` | 81.8 | 100 | 87.1 | 0 | 505; 18.8 |
| `tiers --late-cycles 50` | 83.1 | 100 | 87.6 | 0 | 339; 9.3 |
| `hubs --traffic-sigma 2` | 79.4 | 100 | 84.7 | 0 | 350; 8.9 |
| `uniform --off-share 0.3` | 62.5 | 91.8 | 85.7 | 0 | 350; 11.3 |
| `uniform --off-share 0.4` | 47.1 | 75.0 | 83.4 | 0 | 312; 9.2 |
| `uniform --limit-share 0.6` | 78.3 | 100 | 88.0 | 1,661 | 564; 19.0 |
| `tiers --payment-share 0.3` | 80.5 | 100 | 86.6 | 0 | 319; 7.2 |
| Three days of `tiers` with nights, lunch breaks, late cycles and payments | 87.2 | 98.8 | 90.4 | 0 | 203; 3.8 |

With 40% of the firms off, the reference reaches only 75%, so no protocol that needs both ends of an edge can do much better there.

## Real processes against the simulator

The target is a compressed day on 2,000 real processes that keeps P1 to P5 and is within 5 points of the simulator. Commit 64b47090 in the
dev profile ran on 8 cores of a busy 32-core machine (load average 15 to 420). Each workload was fixed before its first run, and ran once
on real processes and with simulator seeds 1 to 3.

```sh
sinbrook testnet generate hubs --firms 2000 --backlog-per-firm 8 --cleared-backlog --live-delay-seconds 30 --live-seconds SECONDS \
    --live-rate 20 --off-share 0.3 --faults 100 --fault-actions pause,kill,isolate --seed SEED --output-directory workload
```

| | 900 s, seed 9311: real | Simulated | 240 s, seed 9312: real | Simulated |
|---|---|---|---|---|
| Day score | 68.1 | 68.6, 68.6, 68.7 | 5.3 | 11.4, 6.1, 4.6 |
| Reference | 87.7 | 87.7 | 77.2 | 77.2 |
| To 90% after the last invoice (s) | 52 | 15, 35, 36 | 140 | 29, 59, 72 |
| Invoices; refusals; timeouts | 18,000; 0; 11 | The same | 4,800; 0; 13 | The same |

P1 to P5 held in all eight runs. The day of 900 s had 2,656 kills with restarts (most of them the absences), 36 pauses and 30 isolations. Until
closing time it took 3.9 million messages on real processes, and 3.5 to 3.8 million in the simulator. It meets the target.

The day of 240 s is too short for the comparison: the simulator's own seeds differ by 6.8 points, and one is 6.1 points from the real run.
The real processes had cancelled almost nothing at closing time, and 100 s later cancelled 80% of the rest within 10 s. One such burst
before closing time could explain the [earlier 38.9% against 11.1%](correctable-lifts.md), but that workload and build were not run again.

Two results remain open. Both scores are far below the reference, by 20 and 72 points. The real processes also reached 90% later than every
simulation on both days. On the short day they sent almost no message for 50 s before that, so CPU time is not the cause.

A day of 360 s (seed 9521, 2,677 faults) ran at b8b4ef77 in the profiling profile, with a load average of 55 to 110. Its time limit of 10 minutes ended it before silence, so P1 to P5 were **not checked**.
Its progress lines show all 7,200 invoices answered, and 12% of the day's optimum cancelled one second before closing time. The simulator's three seeds scored 10.3, 13.7 and 6.5, and the solver 81.3.
