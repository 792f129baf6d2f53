# Lost walks

A firm that drops probes strands every planned loop through it. With 1% of 300 firms doing so, trade ended at 36%.
[Loop detection](../docs/discovery.md#failing-and-dishonest-peers) has the rules. All figures are from the simulator.

Commit fe30fcd excluded a link once eight walks had expired behind it. It also excluded honest links, left `narrow-rivers` at 10.6%, and was removed.

## Why honest walks expire

The assumed cause was long loops. A log of every expiry on `narrow-rivers` (10,000 firms, seed 5101) showed another: 32,022 of 34,785 fall into the
25 s after the first. A visit expires after about 75 s, and those walks waited for the plan to converge, which takes 100 s there.

| Expired walks that count, until the link's plan changes | Links that reach 8 | Highest count |
|---|---|---|
| All | 378 | 36 |
| Also reset by any claim, release or backtrack | 334 | 36 |
| Only those sent after the plan changed | 57 | 17 |
| Only those also sent after the node's wait ended | 0 | 1 |

## Options

Cells give the seeds that reach 90% within 600 s, with 300 firms in trade. Three attackers behave in one of these ways:

- **Drop:** their outgoing probes are lost, and their nodes are otherwise unchanged. Those nodes therefore apply the rules too.
- **Ignore:** their incoming probes are lost.
- **Conceal:** as the first, but a temporary patch keeps their nodes from excluding any link.

| Rule | Drop | Ignore | Conceal | Verdict |
|---|---|---|---|---|
| None | 2 of 20 | 2 of 20 | | |
| That of fe30fcd | 10 of 12 | | | Excludes honest links |
| A: 8 lost walks, without those of a long planning or an older plan | 6 of 12 | | | Probably blames links upstream, which carry the same walks |
| A, with a lower limit where the hints are short | | | 2 to 5 of 12 | No gain over 4 of 12 with a fixed limit |
| B: 2 probes without any answer for 28 s | 11 of 12 | 10 of 12 | 0 of 12 | An honest debtor is silent while its own plan converges |
| B at the visits' expiry, and A with 16 | 17 of 20 | 17 of 20 | 3 of 12 | Would exclude a link in campaign seed 968, for the same reason |
| The same, once the first lost walk is 105 s old | 20 of 20 | 17 of 20 | 8 of 20 | Honest networks reach a count of 7 |
| **The same, and A with 32** | 19 of 20 | 18 of 20 | 7 of 20 | Chosen |

In a backlog, the chosen rule passes 20 of 20 seeds against each attacker, within 265 s. Without it, 19 pass against the first two, within 570 s.
With 2,000 firms and four seeds of the first attacker, a backlog takes 100 to 145 s instead of 100 to 375 s. Trade takes 100 to 475 s, where it ended at 55 to 82%.

**`dropped_probes_in_trade` passes only because the attackers' own nodes apply rule B.** Without that it ends at 87.3%. The other three tests do not
depend on it. To its creditor, a concealing attacker looks like an honest firm whose debtor is silent. Receipts along the path were not built for that
reason: they would rest on the attacker's word too, and need a new message.

## Honest networks

The rule sends no message, so a run in which it excludes nothing is unchanged. A build with a limit of 16 logged every count, and excluded no link in these runs.

| Workload, with seed 5101 unless named | To 90% (s) | Highest count for A | For B |
|---|---|---|---|
| `narrow-rivers`, 10,000 firms, for 600 s | 271.4 | 3 | 1 |
| `chains`, 10,000 firms to 93%, and 3,000 to 99% | 194.7 and 116.4 | 2 | 1 |
| `hubs`, 10,000 firms, and 4,000 on shared hosts | 4.6 and 44.8 | Under 2 | 0 |
| `rivers`, `spatial`, `nested-markets`, `treasuries`, 4,000 firms | 33.8, 13.1, 23.9, 4.9 | Under 2 | 0 |
| `narrow-rivers`, 3,000 firms on shared hosts, seed 2 | 538.2 | 7 | 1 |
| `narrow-rivers` and `chains`, 3,000 firms with invoices and 60 outages, seed 4 | P5 holds | 2 | 1 |
| 3,000 seeds of each of the three small campaigns, and 8 large seeds | | 3 | 4, within the 105 s |

No run had 40,000 firms. More walks for each link would raise the counts.
