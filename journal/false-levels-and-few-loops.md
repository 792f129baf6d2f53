# False levels, released walks, and plans of a few loops

All figures are from the simulator.

## Returned pushes

A firm that plans its debts and returns every push is a source without a deficit. Its excess makes the whole network rise, and the paths of that excess take the edges
of honest loops ([515](bugs/515.md)). The table gives the seeds of 12 that reach 90% in trade, with one such firm among 50.

| Rule | The attacker's level | Seeds | Honest links out at the end |
|---|---|---|---|
| None | The highest | 3 | 0 |
| Both ends rise by twice the largest honest gap, while the peer stays 1,000 levels above | The highest | 7 | 128 |
| By half of that gap | The highest, or the creditor's plus 5,000 | 12, 12 | 0 |
| The same, and 32 returns without a rise | Fixed at a billion | 4 | 15 |
| The same | The creditor's own | 1 | 12 |

With the higher threshold, the network adopted the false level before the link left. Honest nodes then fled from each other as the attacker did.

A distance of 1,000 levels is not safe. In a campaign seed of about 350 honest firms, two such neighbours rose together by 1.4 times the gap. Counting only
peers beyond that gap still excluded one honest link there: two distant groups can rise at the same time. So the distance must also stay constant over five returns. That is
so unlikely among honest nodes that a rise of 1,000 levels suffices in a network of any size. With three attackers at the highest level among 300 firms, 4 of 4 seeds then
reach 90%, where half of the gap gave 1.

Returns without a rise count in both directions. With only those of debtors, a fixed level of 100 passed 15 of 21 seeds; now it and a billion pass all. At first they counted from the
peer's highest level, which excluded a restarted honest peer in 2 of 8,000 campaign seeds, because that climbs below its remembered level.

No local rule can detect the last row of the table. In a network that rises, an honest debtor whose receivables are all far from their push levels also returns every push from just above its creditor.
These designs were considered and not built:

| Design | Why not |
|---|---|
| A plan from level zero in the whole network | It proves only a jump, which that attacker does not make |
| Excess moves only against the plan once the network has risen too far | It circles in honest loops, and removes about the whole plan before it reaches the source |
| Freeze the plan, lift its loops, and exclude the first dead end of what remains | It would find any such source. But the loops are lifted before that, from the distorted plan, and each new link of the attacker needs another round |

## Released walks

A release counted as an answer, so a firm that released every probe was never detected ([516](bugs/516.md)). All nodes upstream pass the same releases on, but an honest one has sent a
report for that walk. So only releases without another answer count. An honest node that sheds walks adds a report to every fourth.

| Limit | Seeds of 10 at 90%, with 3 of 300 firms | Honest links out |
|---|---|---|
| **8 releases over 30 s** | 9, and one at 87% | 0 |
| 6 over 10 s | 9, and one at 88% | 0 |

Without the added reports, as from an older node, 1,500 small and 6 large campaign seeds reached a count of 6, and `rivers`, `narrow-rivers` and `chains` of 1,500 firms never 3.

An attacker can add reports too, or pose as a dead end. Walks that no honest node may shed would expose the first, but not the second, and would bypass congestion control.

## The step

With a step of 5, a loop can gain 15 levels for each edge that it adds, and must give 25 for each that it removes. So a loop of 3 edges can stay in place of one of 4 ([510](bugs/510.md)).
A finer step changes the bound on every unplanned edge, and makes the whole network plan again. Lowering only the creditor's push level, to 17, touches only planned edges and needs no agreement.

| The discount applies to edges of at least this share of the plan | Result |
|---|---|
| None | Loops of 8 and 7 edges end at 87.5%. 96 lone invoices among 400 well-connected firms lose nothing to the step, and take 29,000 frames each |
| A 4,096th, with a push level of 16 | 5 of 6 large campaign seeds fail: each exchange raises a level by 1 instead of 10, so plans converge too late |
| A 128th | The lone invoices take 50,000 frames |
| A 64th | 1 of 5 large seeds exceeds its frames |
| A 32nd, while the excess is young | `histories` seed 2,114, with long loops on slow links, is not silent after 600 s |
| **The same, and only in the first 20 s of a plan** | Loops of 4, 5 and 8 edges win in 39 of 39 runs |

## Long loops on slow links

A step that grows by 1 for each 30 s of a slow plan was built and removed. Of 24 rings of 70 firms with shortcuts, on links of 0.5 s, 13 miss 90% without it. With a step of up to 2, 3 and 5,
there are 10, 9 and 11 misses. The walk, the claim and the lift of one such loop take about 175 s, and overlapping loops follow each other.
