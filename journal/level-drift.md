# Levels that only rise

## Problem

Every batch of invoices raises the levels of the nodes that take part. In a scratch harness, 1,500 s of invoicing
on 1,000 firms left most nodes about 5,600 steps above the idle ones. When an idle group gets a cycle through a busy one, its
excess must climb that gap one step per round. A neighbour that announced a level of 1,000,000 had the same effect, and
stopped an honest loop beside it.

## Options

| Option | Result | Kept |
|---|---|---|
| Reset all levels at a wall-clock time | Not built: clocks differ by minutes in the fault campaign, and each reset costs a whole plan | No |
| Let nodes with a deficit lower their levels | No figures were kept. It does not remove a gap that already exists | No |
| Adopt the level of a neighbour that pushes from over 64 gains above | Joining a group at level 2^40 costs under three times the messages of joining one at 0 | Yes |
| Also adopt it when excess faces a neighbour over 1,024 gains above | Closes the hole below | Yes |
| Reset the levels for each batch | Not built. The debts that lifts leave form a deep graph, and those cost 120 to 150 messages per trustline from level 0; a batch costs 20 to 30 from the old levels | No |

A neighbour's level counts for at most 2^60, or 64 gains above the node's own. A false level can therefore cost one new
plan, but cannot use up the range.

## The hole in the first rule

Adopting on a push assumes that the high group pushes first. After a change in the timing of batches, the unit test
showed the other order: a low node pushed to its neighbours, then jumped to 2^40 by itself, and the two nodes behind it
passed their excess back and forth. They had reached level 33 million after 10,000 simulated seconds. The second rule
needs no push. Its gap is larger because a path of 100 hops makes honest gaps of 100 gains, and a jump pushes all of a
node's residuals.

`soak.rs` checks that messages per invoice and memory stay flat while half of a network is idle and then joins.

## Excess far from the higher group

Adoption needed old excess at a node that borders the higher group. In campaign seed 73,101,145, the excess moved between two other nodes until its age limit, and
an honest network fell silent at 35.4%. A node that has risen by the whole gap in one batch, and still has a target, now adopts too. No other option was tried.
