# A deadline of one week

## Problem

A lift had a deadline of about two minutes. Two firms on a 12-hop loop that shut down cleanly during a lift and returned after
three minutes moved its whole amount from one to the other, in 3 of 3 runs. Most nodes are office computers that are off every
night. Peer sampling, gaps, outages, five grades of verdict and converted clocks only chose who bore that loss.

## Options

| 20,000 seeds of the earlier campaign | Split firms | Failed seeds |
|---|---|---|
| Two minutes | 346 | 0 |
| A week, with only the constant changed | 0 | 655: lifts stay open |
| A week, and the initiator cancels after a restart | 0 | 0 |

Repairing splits afterwards needs the gainer's consent and free credit, and keeps every old rule. So the deadline is a week, and
every wait on a connected loop must end by a message. The rules were first written as an event model of one lift.

## Long loops

The model had at most 12 hops. With the extension capped at 255 s, as in the product, it found no violation in 500,000 seeds at 30
hops, 100,000 at 130, 10,000 at 500 and 40 at 2,047, where a seed takes seconds. The stagger stays at 10 minutes, although 2,047 hops
then give 35 days: each hop must absorb the 2-minute grace and two clock tolerances, whatever the loop's length.

## Where the product differs from that model

The model never forgets a lift and has no sync times. The simulator and real processes found these:

| Finding | Change |
|---|---|
| A node that was cut off for 8 days together with some peers aborted unheard, and split a loop that had committed | From the deadline on, the abort waits for a neighbour, and two commits still count |
| A sequencer's unacknowledged tail revived a reservation whose lift both ends had finished. It stayed for a week | Every `reserve` entry has the upstream tag, not only the initiator's, and any recovered node cancels without its upstream edge |
| On 100 overloaded machines, the reveal timeout reached 262 s, and lifts that a restart had stalled waited for it | The restarted node polls upstream, which ends the timeout |
| A disk with 3 s syncs answered pings until the early window had ended, and held an edge for 17 s | The window ends 8 s after the reveal timeout instead of 5 s |
| A copy of a node can act while the original sleeps | Whatever any sync shows is recovered, not only the first sync of a run |
| A neighbour with a wrong clock answered pings between failed syncs | Only pongs on a synced trustline count |

With the second to fourth of these, the model ran 3 million seeds of up to 12 hops, 20,000 of 130 and 100 of 2,047. One seed changed the position of a
reachable node, in its favour: the initiator was away for over a week, and node n − 1 had lost its abort with its disk.
Removing any one of the model's 30 rules from the product fails a test in `crates/lift/tests/rules`.

## What failed

- **Ageing only while a neighbour on the loop is connected** also solves the first finding, with less state. But a node between two
  failed neighbours then never passes its cutoff, and was split in 57 of 1.2 million seeds of the model.
- **Waiting 2 minutes before every late abort** broke the bound of 30 s. Only a node that hears a commit waits now.
- **Ending the suspension after a backdated reservation by a timer** kept a network with a wrong clock from falling silent. A
  corrected clock restarts the connections instead.
- **"All candidate trustlines have caught up"** was true for none, so an initiator with an empty disk cancelled a lift that it had
  revealed. One of about 35,000 seeds split on it.

## A node that is cut off together with a peer

Such a node goes on ageing. If a second node on the loop was also away for over a week, its final abort split the reachable
neighbour across the cut, which the two-minute rules had prevented. The model did not notice, because it excused both ends of a cut
link. With a check that excuses only the partitioned node:

| 1 million seeds of the model | A reachable neighbour of a partitioned node is split | Other violations |
|---|---|---|
| No change | 3,251 | 0 |
| The abort is not final if the downstream neighbour returns with a final abort | 3,192 | 75 other reachable nodes split, 354 late resolutions |
| An abort without a quorum yields to a commit that was held for 3 days with one (chosen) | 628 | 0 |

The first rule covers only the upstream edge, must wait for the downstream neighbour, and trusts an abort from a node that may itself
have been cut off. The chosen one restores two grades of verdict, but counts connections and so needs no sampling. The 3 days keep
a node that returns and commits late from overruling a neighbour whose other peers are away. The 628 were not classified. In the
first of them, the neighbour committed on the seventh day.

In 10,000 seeds of the campaign with failures of up to three weeks, 7 seeds fail before and 7 after this and the next change, none on P1 to P4.
They split 436 and 442 firms. That campaign also excuses both ends of a cut link, so only `outages` shows the gain in the product.
Hourly checkpoints of committed lifts failed the test that counts the wakeups of a waiting loop, so they start after two days.

## An initiator with a very slow disk

Three of 100,000 seeds held an edge for 18 to 21 s behind syncs of nearly 4 s. The extension let the initiator reveal that late, but the
time went into four syncs: one in flight, the returned reservation, one that started just before its acknowledgement, and the reveal.

| Option | Aborted lifts, 10,000 seeds of each campaign | Seeds with over a million frames | 3,000 triangles with 4 s syncs |
|---|---|---|---|
| No change | 18,523 and 35,003 | 1 | Up to 21 s |
| No extension after a write of over 2.5 s | 21,279 and 42,746 | 3 | Within 18 s |
| The same, counted from the first reservation | 17,854 and 39,826 | 3 | 18.3 s |
| Keep the disk idle for up to 250 ms, so that the reveal joins the next sync (chosen) | 13,989 and 31,957 | 1 | Within 18 s |

Without the extension, the initiator aborts and retries for as long as its disk is slow. Loops through a relay with such a disk still
do that, because their initiators set no extension.
