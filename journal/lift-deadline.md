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

## Still open

A node that is cut off for over a week together with one peer, while another node on the loop is away as long, moves its split to its
reachable upstream neighbour. The grades of verdict used to prevent that. An untested rule: its abort is not final if its downstream
neighbour returns with a final abort, which shows that the neighbour was running while the link was down.
