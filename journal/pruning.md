# Pruning edges that lie on no cycle

## Problem

Push-relabel starts by planning every debt, and must then take back all that lies on no cycle. On a deep, nearly acyclic
graph that takes long, and lifts made meanwhile are final. In a model of the design (20,000 firms in 40 or 200 layers
with three small cyclic cores) the plan needed 27 to 81 s, and the result was 85 to 86% of the optimum.

## Options

The first two rows are from that model. The others are from the commits that made them, whose raw runs were not kept.

| Option | Result | Kept |
|---|---|---|
| Prune sources and sinks, repeatedly | Kept 83 to 98% of the edges: the cores at the top and bottom shield the layers between | No |
| One stage of component labels before that | Kept 1.4% of the edges, for about 10 messages per edge; 99.9%, and 90% after 5 s | Labels only |
| Four stages in one message, ordered lexicographically | No synchronization between stages. A node whose two labels are equal skips the later ones | Yes |
| Finish the labels, then plan | Twice the planner's frames on uniform and hubs graphs, where there is little to prune | No |
| Labels travel with the first pushes (9643865) | 16 to 22 frames per trustline until the first lifts, with 1,200 firms | Yes |
| Prune while labels still change | Edges come and go, which doubled the messages | No |
| Lower labels for nodes with many links | The winning label starts at a hub, which is spared most changes. Not measured by itself | Yes |

Labels are never redrawn. They only fall, so a removed edge leaves labels that prune less, which costs messages but no
score. Pruning therefore does little among the debts that lifts have left, where [batches](planning.md) bound the cost.

## Figures

Simulator, one run each, on 10 ms links except for the last row. Label messages per trustline are those that carry no push.

| Graph | Labels | All messages until 90% | Score |
|---|---|---|---|
| deep, 40,000 firms | 26 | 36 | 99.8% |
| deep-backward, 40,000 (one component, so nothing to prune) | 24 | 156 | 99.9% |
| hubs, 40,000 | 37 | 174 | 99.8% |
| uniform, 1,000 on a saturated host | 3 | 55 | 99.8% |

Labels cost several times more on idle links than on busy hosts (4 to 8 per trustline with 40,000 real processes),
because long rounds merge most of a label's changes.

## Open

- Waiting three hop times for stable labels may be more than is needed. One hop time measured the same on uniform, tiers
  and hubs with 1,000 firms, but was not tried on deep graphs.
- The hops over which the labels came decide whether a graph counts as deep. On deep-backward with 600 firms, half of the
  pushes of one seed came from nodes that did not count it as deep. It still reached 99.7%.
