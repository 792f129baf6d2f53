# Flooded waits

## Problem

Each node decided by its own links when the network's plan had converged, and only the neighbours of an absent firm waited for it. A ring of eight
with one shortcut ended at 37% if a firm two hops from the shortcut was killed for 5 s (24 of 27 runs), or had links of 150 to 900 ms (22 of 24).
The rules for absent links also depended on the size of the network, so 140 firms on no cycle switched them off.

## Options

| Option | Result | Kept |
|---|---|---|
| A plan from a blank state after every irregular event | Not built. It repairs hidden cycles, but not a lift that came too early. A restart among 600 firms would cost a whole plan, where a test allows one message per trustline. Each stale value had a direct fix | No |
| Spread the slowest round trip, and lengthen every node's silence | Not built. A large network always has a slow link, and it does nothing for pauses or absences | No |
| Repeat the gate's renewals for an absent firm | Not built. They reach three random neighbours, so a hub with many leaves swallows them | No |
| One flooded wait of 120 s for each failure | Not built. It cannot be ended, so a restart of 5 s would cost 120 s | No |
| **Short flooded waits, renewed by whoever misses an answer, and weighted against the size of the plan** | All of the runs above reach 90% | Yes |

The new messages are version 4 of loop detection. A node still offers version 3, and omits them on such a link.

## What went wrong on the way

- At first only a message of loop detection counted as an answer. A firm that dropped acknowledgements then held all lifts. Now any frame counts.
- A push was first weighted as in the gate, by 5 to 80. The new campaign `histories` then missed 90% in 4 of 6,000 seeds. Two had long loops among 52
  and 227 firms, whose pushes counted as negligible; the weight is now 256. In one, a debtor never answered a new link. The fourth needed over 200 s to converge.
- Ten of the first 1,000 seeds seemed to clear nothing or little. The test had computed the optimum while one end of a trustline still lacked the last invoice.
- At the start of a backlog on saturated hosts, waits and heartbeats raised the median latency of invoices from 82 to 131 ms. A busy host now awaits no answers in its
  first 10 s, and verifies its links later, which gives 95 ms. The slowest invoice took over 500 ms in 3 of 6 seeds, and in 1 of 6 before.
- The least extension of a wait first grew with its series. That dropped the first wait of the next plan.

## Cost

`sinbrook testnet suite --firms 2000 --seed 7101 --target-percent 99`, one run each, before and after all changes of rows 501 to 516 but that last one.
The 4,000-process benchmark was not run.

| Workload | To 90%, before (s) | After | Messages to 90%, before | After |
|---|---|---|---|---|
| `spatial` | 8.2 | 8.9 | 147.2 | 141.0 |
| `rivers` | 35.5 | 29.8 | 220.3 | 235.2 |
| `narrow-rivers` | 75.3 | 72.0 | 372.5 | 372.0 |
| `treasuries` | 3.7 | 5.1 | 49.2 | 58.1 |
| `nested-markets` | 8.1 | 8.6 | 130.0 | 124.5 |
| `chains` | 110.6 | **Ends at 89.3%** | 260.8 |  |
| `hubs` | 3.8 | 3.9 | 43.9 | 49.3 |
| `uniform` | 4.0 | 4.2 | 48.5 | 52.2 |
| `regions` | 3.9 | 4.4 | 48.9 | 55.4 |
| `bridges` | 3.5 | 3.4 | 53.2 | 53.5 |
| `small-hubs` | 3.8 | 3.9 | 43.9 | 49.3 |
| `long-loops` | 4.6 | 4.7 | 74.4 | 84.5 |
| `sectors` | 12.2 | 13.9 | 121.1 | 137.9 |
| `tiers` | 3.9 | 4.5 | 40.4 | 44.4 |
| `hubs-by-size` | 3.4 | 3.7 | 40.6 | 46.3 |
| `small-hubs-by-size` | 3.4 | 3.7 | 40.6 | 46.3 |
| `deep` | 2.4 | 4.0 | 28.6 | 29.2 |
| `hierarchy` | 2.6 | 3.4 | 30.5 | 31.4 |

In that run of `chains`, lifts start after 3.6 s instead of 74 s, on a plan that has not converged. Of 42 simulator seeds on that workload, one does so within 7 s
before these changes (seed 22, 11% lifted) and one after them (seed 7101, 16%). So the bug is older, and the new random numbers moved it. It is not traced, and has no test.

## What still missed

[Acknowledged pushes](acknowledged-pushes.md) traces these.

| Check | Seeds | Misses |
|---|---|---|
| The three sets of the fault campaign, from 700,000, before the last change | 2,000 each | None |
| Bursts of 12 firms with 2 or 4 short faults, likewise | 2,000 runs | One, at 89.0%. It was about 1 in 400 |
| `histories`, from 900,000 | 2,000 | Three at 82 to 89%, and one that was not silent after 600 s. Not traced |
| `histories`, from 700,000 | 2,000 | Four, of which the last change fixed one. In two others, a firm failed within the milliseconds of the planning, after its last frame had counted as an answer |

An explicit acknowledgement of every message of a small plan would probably close that gap. It was not tried.
