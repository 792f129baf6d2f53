# Who bears a split

## Problem

Failures that outlast the deadlines can split a reachable firm ([801](bugs/801.md)), and a lying initiator can split a firm that
pauses for 3 s ([802](bugs/802.md)). Of the changes below, only the correction of ages is in the product.

## Other grades of verdict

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

Only the variant without a reachable deadline removes splits. It keeps the specification's bound, which counts from the healing. But a
dishonest node then freezes a connected loop for 20 weeks, and a longer constant only moves the bug.

## Ageing only while the loop is connected

The prototype is the commit "Try stopping the age of a lift while its loop has a gap", which the next commit removes.

- From the age of a day, an undecided node pings both neighbours every hour, because a paused one keeps its connection.
- A neighbour that is disconnected or silent is a *gap*. A new signal reports it, and each undecided node passes that on.
- While a node knows of a gap, its age is at most 6 days. All nodes of an arc continue from that age, so their deadlines stay in order.

| | Before | With the gap signal |
|---|---|---|
| The five directed cases of 801, and the disk copy of [803](bugs/803.md) | Split | None is split |
| Split firms in seeds 96,000,000 to 96,009,999, with failures of up to three weeks | 504 | 0, and no seed fails a check |
| Tests in `outages` and `lifts` that expect two split firms | Pass | 10 fail, each by counting no split |
| An initiator of a 6-hop loop sends the signal once to each neighbour, and stays connected | No such signal. The 4 edges between honest firms are free after one deadline period | All 4 are still reserved after 52 weeks |
| `lying_initiator_or_intermediary_takes_nothing_...`, with the signal among the attacker's | Passes | Fails: the attacker holds an edge between honest firms |

So it is a complete fix among honest nodes, and breaks P4 against one dishonest node. Today that node freezes its own two edges for
good, and the others for one deadline period. With the signal it freezes every edge of the loop for good, on a healthy network.
Two firms that close down during a lift would do the same by accident. The pings also end the silence of a waiting lift. Loops with
nodes of earlier releases were not tried, since the design had already failed.

A cap on the wait would restore P4. It then equals a longer deadline: the same splits follow longer failures, and a dishonest node
freezes a loop for longer.

## Why no protocol keeps both promises

Take an arc of honest, connected nodes that have reserved and lack the secret. Compare two runs:

- **Failures.** Two links outside the arc are cut. The nodes beyond them have committed, and cannot know that the arc has not.
- **A liar.** No link is cut. The initiator poses as all nodes outside the arc, which it can because it chooses the loop's length and no
  node learns of a third firm. It sends what the nodes next to the arc send in the first run, and never the secret.

The arc receives the same messages in both runs. In the second, P4 makes it abort within two deadline periods. So it aborts in the
first one too, if the cuts last that long, and each cut link then has a commit at one end and an abort at the other. One end is split.

Each end sees only that the other is gone, and which of its own peers are left. The same two views arise if the first end and its
peers are cut off from the rest of the network, and if the second end and its peers are. So whichever end a rule chooses, it is the
reachable one in some run. That covers the three cases with a cut: more peers, a later commit or absent peers change only which run fails.

If the specification counts both ends of a cut link as unreachable, it allows these splits. If it counts one as reachable, no protocol keeps
both promises against a dishonest initiator. The product keeps P4, because one message is far cheaper than two failures of a week.
The same two runs show that a silent initiator can freeze a loop for as long as failures may last without a split ([806](bugs/806.md)).

## Second reading of the proofs

A model that had written none of this checked each argument against the protocol with [unlocks](unlocked-reservations.md). A case became a
documented outcome only if its argument holds and the specification allows it. `protocol_limits` has their tests.

| Case | Argument | The specification | Result |
|---|---|---|---|
| 801, a cut link | Holds. An unlock does not help: it resolves nothing, so the arc must still abort. It needs P4 against a dishonest initiator | Allows it, if a node that its neighbour on the loop cannot reach counts as unreachable. Without an operator, no other test exists: a partition has two equal sides | Documented |
| 801, a night at the deadline | None. Deadlines that are a night apart would avoid it, at the cost of longer freezes | Allows it | Bug |
| 801, a lift that has not aged | Holds for the restarted node, and there is none for the other two cases | Does not allow it, since the node was back in time | Bug |
| 803, a disk copy | Holds. The second copy sees what one restored node with a cut link sees, also if its holders are beyond the cut | Has one node for each firm | Documented |
| 803, clones of a running initiator | No longer holds. It needed an early verdict to release the other edges, which an unlock now does without one | The same | [Partly fixed](bugs/803.md) |
| 804, an aborted edge | Holds. P1 lets either end refuse any entry, and one edge of the loop must commit before the others | Promises P3 against failures, and a firm chooses its partners | Documented |
| 804, backdating | Rests on old ledger versions, so it proves nothing about other protocols | | Bug |
| 806, a frozen loop | Holds, by the two runs above | Allows two deadline periods | Documented |
| 806, the silent node's own edges | Holds, by P1 | Counts from the healing, and that node never returns | Documented |
| 806, two wrong clocks | None. The bug's file names a fix | | Bug |

### Three more proofs

Their [second reading](code-review.md#sixth-review) accepts 611 and the first half of 805. The rest are open bugs.

| Case | The specification | Test of the outcome |
|---|---|---|
| 5203, a late commit on paid debt | Promises that no balance exceeds its limit, and that a lift changes no net position. Both hold if the signed claim counts for the position | `late_commit_on_paid_debt_leaves_` |
| 805, what no holder has received | Promises only saved invoices, and allows no operator that is always there | `rollback_undoes_a_withdrawal_that_no_holder_` |
| 611, lost keys and no phrase | Promises nothing to a firm that has lost every secret | `firm_with_a_lost_key_takes_the_log_` |

**5203.** D owes C 100 and gives C no credit. A lift reserves that debt and stalls, and D pays the 100 at its bank, which no protocol can prevent. The arc cannot
tell an honest abort from a liar whose other arc has committed ([802](bugs/802.md)), so it must accept the commit until its deadline, or a paused firm loses the
amount. After the commit, D has given up 100 on its other edge and has paid 100, for a debt of 100. So C owes D 100, against a limit of zero. A protocol can put that into
the balance, which breaks P2; drop it, which breaks P3; or keep it beside the balance. Leaving the payment unbooked is the third choice without a signature.
Refusing the *announcement* until the lift ends would help only a debtor that then pays late, by up to a week after each honest failure. That gives up the
release of the other edges within 10 s, which exists for those documents.

**805.** In one run a node queues an invoice, stops and starts. In the other, its directory is copied at the same point, its owner withdraws the invoice or blocks a key while
no partner is reachable, and the copy is put back. The directory, and all that any partner has received, are equal in both runs, so the node does the same in both. In the first it must send
the invoice, since `queued` promises that without a person. To differ, the withdrawal would have to be refused while no partner is reachable, which is when it is needed. The same two
runs cover a holder that has the decision and does not answer: a node that waited for it would stop, after each ordinary restart, for as long as a third firm is away.

**611.** The node has only the firm's first public key. In one run, the firm once lost that key, replaced it with its partner's approval, issued a credit note, and then lost
everything. In the other, the partner has drawn the second key itself. The first replacement has no signature of the lost key in either run, so both logs have the same
distribution. A node that refuses the second log also refuses the first, and the honest firm never gets its trustline back. Only the owner's own accounts tell them apart.

## Correcting the age

A node's age leaves out an absence of over 3 days, and the time before it lost its disk. Such a node was split although it was back
before the loop's deadlines, and no link was cut. The argument above does not cover that. The campaign excuses these firms as away, so a
temporary counter took those that had no fault from 5 minutes before the seventh day's end until after the last deadline.

| Seeds 96,000,000 to 96,009,999 | Split firms | With no fault around the deadlines | At the reachable end of a cut |
|---|---|---|---|
| No change | 504 | 9 | 8 |
| Correct it when a connected neighbour aborts. After a restart, only if that is the downstream one (chosen) | 502 | 8 | 8 |
| The same for both neighbours after a restart, with a confirmed clock | 500 | 7 | 8 |
| Always take the real age, if the node is back before its deadline | 668 | 6 | 13 |

The chosen rule acts only where the arc has already aborted, so it decides who bears a split, and wrong clocks alone split no further
lift. It needs no message and no stored field. It fixes the directed cases, but only 1 of the campaign's 9: in most others, the node's neighbours
on the loop were away or late themselves. The last variant also aborts arcs that today wait and commit, which adds a third more splits.

With it, 10,000 seeds from 97,000,000 of each of the campaign's three sets have one failure: seed 97,004,998 with blocked keys misses P5, as it does without the rule.

The third variant would save a restarted node whose downstream neighbour is away, and was not kept. No rule can do that safely:

- **First run.** N and its debtor V are down, N for 4 days and V for 8. N's creditor aborts at its deadline, and V returns with a commit. N must refuse it.
- **Second run.** N is down for a second and V for 4 days, and both clocks jump 4 days ahead at the restart. N's creditor is the
  initiator, confirms that clock, aborts on the third day, and gives the secret to the far end of the loop. V has two honest
  neighbours and is back within the week, so N must accept its commit.

N and V see the same in both. Only monotonic time tells them apart, so only a node that kept running corrects its age after an abort from upstream.
`abort_from_upstream_does_not_let_a_wrong_clock_end_a_lift_early` guards that.

Two directed cases remain in which the node gains the amount: a commit that arrives in the hours between its neighbour's cutoff and
deadline, and a disk that is lost after the deadline. The last variant fixes the first, at the cost above. Reports of the age from
downstream, or the time of the `settle` entry, might fix one each, and were not built. They would move a gain to another firm, and save none from a loss.

What a dishonest node can take or freeze is unchanged. A dishonest debtor that backdates its reservation can make a restarted creditor's
abort final early. The gain, which is that debtor's own loss, then falls on the next node upstream. Where two neighbours both have ages that are too
low, the correction at the first can move the split to the second.

## Overdue commits, which were removed

In each of the four directed cases, the commit comes from a neighbour that has itself returned after its real cutoff or deadline. The commit "Yield an overdue commit to a
neighbour that knows of an abort" stored the real age of a verdict. A node with such an *overdue* commit waited 10 s on a new connection, and answered an abort, or Cancel from
upstream, with an abort. That needed no new message and no new stored field.

Seeds 96,000,000 to 96,002,999 with failures of up to three weeks, of which none failed a check. A temporary counter took the split firms that had
no fault of over three days around the deadlines.

| Variant | Directed cases fixed | Split firms | Present, or off for up to three days |
|---|---|---|---|
| No change | 0 of 4 | 166 | 5 |
| The overdue node yields to a known abort (that commit) | 3 | 168 | 4 |
| Also, a node that has not aged and was back in time refuses a commit from upstream after its real cutoff | 4 | 184 | 6 |
| An overdue commit never goes downstream before that neighbour's verdict (without the 10 s) | 4 | 224 | Not counted |

I expected the last variant to cost nothing, because a committed loop also sends its commit from downstream. But where several firms are away,
the commit from upstream often reaches them first, and without it their arc aborts.

A second model then broke the committed variant. After a restart, the real age came from the wall clock and a reservation's booking time. A downstream neighbour that backdates
its reservation, or one wrong clock, makes a commit of the first minute look overdue. The check of the upstream neighbour's clock does not help, because it is read when that
neighbour returns, a week later. A firm that was reachable all week then aborts upstream and loses the amount, which is worse than the bug.

Monotonic time alone is not enough either, by reasoning: a node that was paused for four days, is present at its deadline and gets a commit on the ninth day would also yield. A safe rule
must know that the node was absent at its deadline. Yielding only downstream causes no loss, but moves a gain to a reachable firm in the same runs, and the campaign shows no benefit.
Not built: a question that travels along the arc before an overdue commit, which needs a new signal.

## A night at the deadline

Node U has committed and is away, N is its downstream neighbour, and W is N's. A second failure keeps the commit from W's other side.
W must abort at some time T, by the two runs above. Let N be off from just before T until after it. If U is back during that night and the protocol still counts it as in time, U
must not be split, and W, which was always there, must not be either. So N is.

To exclude this run, U's time must end a whole night before T, for each pair of neighbours. A deadline period would then grow by at least a night for each hop, to 3 weeks for 25 hops and to
3 years for the longest loop, and any one firm could freeze a loop for that long. A weekend would still do the same. The specification allows this split: N is unreachable at its own deadline.
`firm_that_is_off_at_its_deadline_bears_` asserts it. The argument does not cover a U that returns too late, which stays in [801](bugs/801.md). A second reader, a model, agreed.

## Attempt at 802

Without the abort after eight silent ping rounds, the lying initiator takes nothing. But
`twelve_hop_lift_survives_a_pause_at_each_position_and_step` then fails: the edges before the paused node stay reserved. [802](bugs/802.md) shows why no
rule has both.

[unlocked-reservations.md](unlocked-reservations.md) has the later fix. At the time, a repair afterwards was not built. The split node would pass the secret upstream, and each honest creditor would cancel its
released edge by a new kind of entry.

- The released debt may be paid or held by then. The entry would reverse the balance, possibly beyond a limit, and so must wait for room.
- The liar refuses its entry. The loss then stays with its neighbour, which was reachable all the time and is not split today.
- Each node must keep every aborted lift for a deadline period, and a node of 0.3.0 ends the chain.
