# Acknowledged pushes

## Problem

With [flooded waits](flooded-waits.md), `histories` still missed P5 in 2 of about 12,500 networks of up to 24 firms, and in 5 of about 4,500 larger ones.
I read the frames of each failing seed.

| Seeds | Cause | Fix |
|---|---|---|
| 900,404 and 1,017,308 | Any frame counted as an answer. An acknowledgement passed the paced round that moved the excess on | Only `Ack` counts. It follows the planner's round, and each later push needs a new one |
| 1,012,782 | A paced node held waits for seconds, so they lapsed behind it | Waits are not paced, except on a saturated host |
| The same, and probably 2,114 and 1,000,581 | A link that became 250 ms slower looked like a queue for hours, so each hop took 2.5 s | A constant delay becomes the link's lowest transit time |
| 1,003,330, and probably 1,011,724 | A dead hub cut the overlay, and the wait reached one node | A wait for a silent peer also takes two random links at each node |
| `chains`, 7101 | The gate opened by chance after 1.3 s. Only a push as large as the whole plan could close it again | For about 9 s, pushes close it with a quarter of their usual probability |
| 4,027,036 and 97,004,998 with blocked keys | A flush admitted the debt of only some firms (read in the first seed) | In a small network it floods |
| 1,006,931 | The plan had converged, at 83%, with a step of 5 | None |

## What failed

- Unpaced waits on all hosts raised the median latency of invoices beside a backlog from 95 to 545 ms.
- Pacing them only while a host is busy left the slowest invoice over 500 ms in 6 of 12 seeds, against 2 of 12 before. A saturated host looks idle for moments, and then sent
  heartbeats on all unverified links at once. It now counts as busy for 5 s after a long queue, which gave 0 of 12.
- Waits on all planned links, or gossip below 300 firms, doubled the waits of a network with office hours to 12 million, over the campaign's limit.
- A coarser step does not fix long loops on links of 0.5 s. Of 8 seeds, 3 miss with a step of 1, 1 with a step of 2 and 1 with a step of 4, in which the lifts stall.
- A finer step for a small plan in a large network was not built. It needs a flooded decision, and makes every node plan again.
- Two tests relied on the old answers. `silent_neighbour_leaves_the_plan` expected a lift while a silent firm had not acknowledged its push. It now expects that lift after the
  120 s, and keeps its 60 s for a firm that has. The attacker of `claim_flood_stays_within_a_quota` now also sends acknowledgements.

## What still misses

A build with the first five fixes missed in 4 of about 7,500 larger networks. Two were not silent after 600 s, and one lifted long loops when its waits had ended, at 87.6%.
One ended at 85% in a forced batch, which has no waits.

| Check | Build | Seeds | Failures |
|---|---|---|---|
| `histories`, from 5,000,000 | All fixes | 6,000 | One was not silent after 600 s |
| Blocked keys, from 4,000,000 | Without the flooded flush | 30,000 | One, which that fixes |
| Past the deadlines, likewise | The same | 30,000 | None |
| Within a week, likewise | The same | 30,000 | Two late releases ([527](bugs/527.md)) |

## Cost

`sinbrook testnet suite --firms 2000 --seed 7101`, one run each. The figures before are those of [flooded waits](flooded-waits.md#cost). The 4,000-process benchmark was not run.

| Workload | To 90%, before (s) | After | Messages to 90%, before | After |
|---|---|---|---|---|
| `spatial` | 8.9 | 8.9 | 141.0 | 144.4 |
| `rivers` | 29.8 | 35.1 | 235.2 | 225.3 |
| `narrow-rivers` | 72.0 | 76.8 | 372.0 | 399.7 |
| `treasuries` | 5.1 | 4.7 | 58.1 | 55.6 |
| `nested-markets` | 8.6 | 7.6 | 124.5 | 133.3 |
| `chains` | **Ends at 89.3%** | 115.3 |  | 286.0 |
| `hubs` | 3.9 | 3.9 | 49.3 | 51.5 |
| `uniform` | 4.2 | 4.1 | 52.2 | 52.3 |
| `regions` | 4.4 | 4.8 | 55.4 | 57.5 |
| `bridges` | 3.4 | 3.3 | 53.5 | 55.9 |
| `small-hubs` | 3.9 | 3.9 | 49.3 | 51.5 |
| `long-loops` | 4.7 | 5.3 | 84.5 | 112.1 |
| `sectors` | 13.9 | 8.5 | 137.9 | 144.2 |
| `tiers` | 4.5 | 4.1 | 44.4 | 52.1 |
| `hubs-by-size` | 3.7 | 3.8 | 46.3 | 45.3 |
| `small-hubs-by-size` | 3.7 | 3.8 | 46.3 | 45.3 |
| `deep` | 4.0 | 2.4 | 29.2 | 31.7 |
| `hierarchy` | 3.4 | 3.5 | 31.4 | 33.7 |

## Attacks

Misses of P5 with 3 of 300 firms dishonest, in seeds 1 to 20.

| Test | Misses | Scores |
|---|---|---|
| `dropped_claims_in_trade` | 2 | 77.1 and 82.1% |
| `dropped_probes_in_trade`, `forged_claim_vote`, `forged_postponed_claim`, `dropped_idle_checks` | 1 each | 83.0 to 89.7%, all in seed 9 |
| Six others in trade, and nine on a backlog | 0 | |

The other attack tests ran only their own seeds.
