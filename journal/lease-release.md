# Rare batches, and a lease that ends with the trade

This replaces the scheduling of [one lease and one period](batch-scheduling.md) and the votes of [the remainder](remainder.md).
[Batches](../docs/discovery.md#batches) has the rules. Figures are single runs of the simulator with a cleared backlog. The planner and the
search changed between the tables, but not within a row of the last one.

## Problem

With 40,000 `tiers` firms and 23 invoices a second for 2,400 s, 4d469f9 ended at 89.7% with 1,301 messages per invoice. One lease and one
period gave 99.5% and 431, but 69.7 to 78.7% if trade stopped inside a batch. The remainder raised that to 96.8%, except for 84.5% in a first
batch of a few loops. It left these faults:

- The last batch began 75 to 300 s after steady trade, and 46 s after a burst of two minutes.
- False heartbeats held the remainder beyond 600 s, and a loop could be postponed again and again.
- Batches started by each node's clock. Skewed clocks and jitter were untested.
- Where limits bind, 2 to 10% more invoices were refused than by 4d469f9.

## Options

| To detect the end of trade | Result |
|---|---|
| Shorter leases | Not built: a renewal every 5 s is 160 messages per invoice at 40,000 firms and 150 a second |
| A random walk for each invoice, which a newer one ends | Not built: about 85 messages per invoice by estimate, and wrong on local trade |
| A standing tree with an elected root | Not built: it needs repair, and the root would be a coordinator |
| **Notices along the last heartbeat's path** | 4 to 6 messages per invoice. If the holder fails, the lease expires as before |

| Against false heartbeats | Result |
|---|---|
| Only a node with a document in the last 50 s postpones | Not built: it needs a batch with the whole remainder every 500 s |
| Heartbeats with a hop limit | Not built: with 1% of attackers, two hops already deceive about a sixth of the nodes |
| **Random walks that look for a recent document** | 9 messages per invoice at the real rate per firm. It frees the period, which is now 2,000 s |

| Seconds to 90% / messages / hops per invoice / hindsight less the central solver's | 4d469f9 | With the remainder | Now |
|---|---|---|---|
| `tiers`, 2,000 firms, 1.15 a second, 3,600 s | 200 / 323 / 2.7 / −4.3 | 298 / 380 / 4.1 / +9.1 | 23 / 272 / 3.6 / +15.3 |
| The same at 7.5 a second | 162 / 258 / 4.3 / −2.3 | 272 / 200 / 3.1 / +5.4 | 13 / 78 / 2.2 / +11.0 |
| `uniform` at 1.15 a second | never / 873 / 14.5 / −2.8 | 307 / 900 / 14.6 / +12.6 | 27 / 411 / 11.5 / +17.8 |
| `tiers`, 7.5 a second for 120 s | 34 / 448 / 2.1 / −2.7 | 58 / 484 / 3.5 / −0.6 | 10 / 460 / 2.0 / −1.9 |

I expected rare batches to cut the hops. They do not: with 0.28 invoices per trustline nothing merges, and a single final batch takes 3.5.
Fewer walks saved a quarter of the hops with the earlier search, and nothing with the present one. The messages are mostly the planner's. Letting negligible
excess stop in these batches took 40,000 firms from 631 to 558, but 55 s to 90% instead of 22, and would strand cycles of one cent.

## Limits that bind

Refusals with `--limit-share 0.6`, on 500 firms at 1.9 a second for 5,400 s:

| Option | `tiers` | `uniform` |
|---|---|---|
| 4d469f9 | 2,516 | 1,612 |
| A batch every 500 s with a remainder | 2,604 | 1,772 |
| Every 2,000 s | 2,658 | |
| About every 350 s, by the share of invoices near their limits | 2,551 | 1,709 |
| **About every 85 s** | 2,519 | 1,623 |
| Every 25 s, with hardly any remainder | 2,518 | |

At first one such invoice among a holder's first notices started batches where no limit binds, which cost 11 points of hindsight.
A flush saves no refusals on these workloads. For any two tight invoices within 500 s, flushes kept the planner busy in dense trade on real machines:
114 messages per invoice in the simulator, against 65 with a window of 15 s. It stays for a single hot trustline, which no share would reveal.

## Each rule by itself

| Switched off | Workload | With | Without |
|---|---|---|---|
| The early release | A burst on 2,000 firms | 90% after 10 s | 136 s |
| The wait after a release | The same, on several builds | 98.1 to 99.7% | 97.9 to 98.7% |
| The wait after an expiry | 1,000 firms | 100.0% | 99.8% |
| The first of concurrent holders remains | Bursts on 40 trustlines, four seeds | No early batch | 6 |
| Longer leases after short pauses | 1,000 firms, 0.06 a second | 423 flood messages per invoice | 612 |
| The period of 2,000 s, against 500 s | 2,000 firms | 305 messages, +15.1 | 756, −0.8 |
| Postponing the last quarter | 14 stop times on 400 firms; hindsight on 1,000 | At least 99.7%; +17.4 | 96.7%; +13.8 |
| Also postponing an outdated plan | The same stop times | 96.7% | 91.7% |
| Lifting overdue debt | 60 cycles of one cent on 200 firms | The longest waits 3,939 s | 8,961 s, until trade ends |
| Lifting loops that free credit | Refusals in three pairs of runs | 1,604, 723, 702 | 1,628, 737, 698 |
| The finer last plan | 2,000 firms | 99.8% | 99.3% |
| Batches for limits | 500 firms, 1,500 s | 702 refusals | 759 |
| The flush | The same | 702 | 699 |

Deleted: the vote for a loop that cancels a whole payable, the remainder's own period, the decay of the lease, the flush's interval and divisor, and a separate wait at a node's start.

## Faults on the way

- A node that had heard of few others took its network for small, and started batches every 500 s. Heartbeats now carry the size estimate.
- On 40,000 real processes, a batch stopped a backlog's lifts two seconds after a hub resumed from a pause of 30 s. The simulator did not reproduce it.
  The likely cause is that a release named no lease, so a paused or restarted holder could end the network's. It now carries what was left of its own.
- When half of the firms returned within 300 s of a forced batch, they planned their debt before they learned of the lease, and that partial
  plan was lifted: 85 to 97% on three seeds. Such a node now waits for the next batch: at least 99.4%.

## A burst that stops just after a renewal

One of three bursts on 4,000 real processes left all nodes idle for 40 s. The probable cause is a new holder, which has counted no notices and
so cannot release the lease. The holder of a burst now renews it itself, and keeps its count. In 13 simulated bursts of 8 to 20 s on 600 firms,
90% took 7.5 to 8.1 s, against 7.6 to 11.6.
