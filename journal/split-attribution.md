# Who bears a split

## Problem

Failures that outlast the deadlines can split a reachable firm ([801](bugs/801.md)), and a lying initiator can split a firm that
pauses for 3 s ([802](bugs/802.md)). No change below is in the product.

## Attempts at 801

Each variant was a switch in `crates/lift`, run against five directed cases, `outages`, and seeds 95,000,000 to 95,002,999 of the
campaign with failures of up to three weeks. No seed failed a check with any variant.

| Variant | Directed cases that it fixes | Split firms | At the reachable end of a cut |
|---|---|---|---|
| No change | | 154 | 2 |
| A commit is confirmed after 1 hour instead of 3 days | The late commit | 152 | 2 |
| A connected neighbour on the loop counts as a quorum for a commit | The absent peers | 152 | 3 |
| Both | Those two | 150 | 3 |
| An abort without a connected neighbour on the loop is unconfirmed, also with a quorum | The node that is cut off with most of its peers | 154 | 1 |
| Cutoffs and deadlines after 20 weeks, which no fault reaches | All five, and the two copies of [803](bugs/803.md) | 0 | 0 |

The first four changes each fix their own case, and leave the campaign's counts nearly as they are. By reasoning, each also
has a mirror case that is right today: the other end of the link has the same evidence, and is the reachable one. For example, the
last of them splits a reachable node between two absent neighbours, of which one has committed and kept its other peers.
They move the loss between firms, so none was kept.

Only the variant without a reachable deadline removes splits. It keeps the brief's bound, which counts from the healing. But a
dishonest node then freezes a connected loop for 20 weeks, and a longer constant only moves the bug.

## The design that is left to try

A lift should age only while its loop is connected.

1. A node that lacks a verdict and has lost a neighbour on the loop signals that, and the others pass it on in both directions.
2. No node's lift ages while that signal stands. Honest failures of any length then end by messages, without a split.
3. A dishonest node that stays connected and silent still meets the deadline.

What is unsolved:

- A dishonest node can send the signal, or disconnect, and two firms can leave for good. The amount is then frozen without end, so
  the owners need a way to give a lift up. That decision can split a firm again.
- Ages then pause at different times, and the 10 minutes between two deadlines must absorb the difference.
- A node of 0.3.0 keeps ageing, and a loop with one is worse off than today. The reservation must say that all nodes have the new rule.
- The tests in `outages` assert that the two absent nodes are split, and would have to assert that none is.

## Attempt at 802

Without the abort after eight silent ping rounds, the lying initiator takes nothing. But
`twelve_hop_lift_survives_a_pause_at_each_position_and_step` then fails: the edges before the paused node stay reserved. [802](bugs/802.md) shows why no
rule has both.

A repair afterwards was not built. The split node would pass the secret upstream, and each honest creditor would cancel its
released edge by a new kind of entry.

- The released debt may be paid or held by then. The entry would reverse the balance, possibly beyond a limit, and so must wait for room.
- The liar refuses its entry. The loss then stays with its neighbour, which was reachable all the time and is not split today.
- Each node must keep every aborted lift for a deadline period, and a node of 0.3.0 ends the chain.
