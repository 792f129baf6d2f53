# Releasing a stalled lift without deciding it

## Problem

Release 0.4.0 aborted a cancelled lift after 2 s of silence from downstream, so that one failed node held the other edges for at most
10 s. A lying initiator used that to take the amount from a firm that paused for 3 s ([802](bugs/802.md)). The arc before the silent
node cannot tell that attack from an honest abort, so whatever it does must be right for both outcomes.

## Options

| Design | After 2 s the arc | A late commit |
|---|---|---|
| Abort (0.4.0) | Aborts | Is refused |
| Repair | Frees the debt for everything | Waits on each edge until its limit has room |
| No release | Waits | Is an ordinary commit |
| **Unlock** (chosen) | Frees the debt for documents, and for lifts as far as a late commit keeps its room | Never waits |

The commit "Try the other designs for a stalled lift" has the first three behind the variable `DESIGN`, and the next commit removes them.
Its abort uses the unlock timer instead of pings. Its repair records the wait as `over_limit`.

### The repair lets a liar harm a firm that is safe today

The liar needs no paused victim. It is the last node's downstream neighbour, so it cancels, stays silent itself, waits until other lifts
have taken the freed debts, and then shows the secret. Most trustlines have a limit of zero in the opposite direction, so those edges have no
room. In `unlocked_debt_is_lifted_again_only_as_far_as_its_late_commit_has_room`, the repair changes the net positions of two firms by the
whole amount. Both were always online and have two honest neighbours. The liar can repeat that on the same debts.

Paying only after being paid does not help. Compare a run in which an edge upstream of firm j has no room with one in which j lies and says
so. The firms downstream of j see the same. In the first, j's neighbour must not pay, or it changes its own position. In the second it must,
or the victim stays unpaid. So room has to be kept, not awaited.

### Measurements

Directed tests of `dishonest_lifts` and the 12-hop sweep of `lifts`:

| | Abort | Repair | No release | Unlock |
|---|---|---|---|---|
| A paused firm with honest neighbours loses nothing | No | Yes | Yes | Yes |
| An always-online firm keeps its net position | Yes | **No** | Yes | Yes |
| The other edges are free within 10 s of a pause | Yes | Yes | **No** | Yes, but for lifts only up to the opposite limit |
| Announcements and payments pass a stalled lift | Yes | Yes | **No** | Yes |

Honest faults, simulated once each, on the generator's trustlines and the first version of correctable loop detection. Restores were not
unlocked yet. *Backlog* is `uniform` with 500 firms, of which 25 pause or are isolated in the first 8 s, for up to 900 s. *Trade* is `uniform` with 300 firms, 2 invoices
a second for 1,800 s, `--limit-share 0.6`, and 150 such faults.

| | Abort | Repair | No release | Unlock |
|---|---|---|---|---|
| Backlog, score after 120 s, seeds 1 to 3 | 95.8, 97.2, 95.3 | 95.6, 97.2, 95.4 | 95.9, 97.0, 94.9 | 95.9, 97.0, 94.9 |
| Backlog, seconds to 90% | 26.9, 17.6, 19.0 | 27.8, 18.2, 18.9 | 29.5, 17.6, 19.1 | 29.6, 16.8, 19.1 |
| Trade, day score, seeds 1 and 2 | 98.2, 98.7 | 98.6, not run | 98.5, 98.7 | 98.5, 98.7 |
| Trade, refused invoices | 355, 368 | 361, not run | 358, 371 | 362, 363 |

Only 4 to 18 of about 8,500 lifts aborted in a run, so the designs differ by at most half a point, which these few runs cannot tell from noise.
The order of goals then decides: P3 rules out the abort and the repair, and delayed documents rule out having no release.

## What the chosen design needs

- **One entry, no stored state.** The lift stays undecided, with its reservations in the logs. Recovery, deadlines and the quota of 512 apply
  unchanged, and nothing is kept for aborted lifts. The fault-free path has no new message or write.
- **No failure detector.** An unlock is harmless, so a timer replaces the ping rounds, the early window and the Shutdown signal.
- **No late commit among honest nodes.** It could pay an invoice that has been announced since. An unlocked last node therefore ignores the reveal, and
  the initiator withdraws it. The campaign fails on a late commit in any run without a split.
- **Documents may use a cancel's room.** A payment is a fact, and the excess of a late commit is then recorded like an overpayment. So a liar can still leave
  a firm with a signed claim over its limit, but only where real documents have replaced the debt.
- **A restore keeps its credit.** Otherwise ordinary invoices would take the room of a late commit.

## Wrong guesses, and what was not built

- I first unlocked only cancels, since a restore must keep its credit anyway. The campaign then showed single failures that held restores between running
  firms for a week, and with them announcements and cut-offs.
- A second wave of confirmations behind the reservation would let a node abort safely while it has not confirmed. That covers a neighbour that failed before the
  reservation reached it, also on one-way trustlines. It costs a message a hop on the fault-free path, and the measurements leave it nothing to gain.

## Paying unlocked debt

D owes C 100 and gives C no credit. A lift has reserved the 100 and is unlocked, and D wants to pay. D and C see the same in two runs: a third firm has crashed, or the
initiator lies and the other arc has committed. In the second, D's receivable is cancelled when the failed firm returns. If D has paid by then, it has given 200 for a debt
of 100. Whatever D and C agree, they can only choose who bears those 100, or that D waits. These options were compared by reasoning.

| The two ends agree that | An honest crash | A lying initiator |
|---|---|---|
| D pays, and the edge aborts | No delay | D loses 100, although it was always online (P3) |
| D pays, and the edge may commit late | No delay. Once the payment is booked, the balance with its reservation is over the limit (P2) | D has a claim of 100 on a firm to which it gave no credit ([5203](bugs/5203.md)) |
| The announcement raises D's limit | No delay | The same claim. The node has then set a limit that the owner has not, so P2 holds only in name |
| The announcement passes, and the payment's entry waits | No delay of the transfer | The same claim, without a signature |
| **D's payment needs room for the late commit** (chosen) | Without room, that part waits for up to a week ([7752](bugs/7752.md)) | Nothing |

An abort needs proof that no node has committed, and only the failed firm or the initiator can know that. A proof of the initiator's lie does not help: undoing the
commits of the other arc needs room there, for a week after every lift.

The order of goals puts the promises before delayed documents, and the chosen design is the only one that keeps P2 and P3. Its cost is time, and both firms see why. The
two ends can still agree on room: any other debt counts, and so does a limit that D's owner grants.

The payment run had not used that room. It deducted all reservations, so every crash delayed a part of the run on each edge of the arc. It now asks the ledger for the room.
The second wave above would shrink the remaining cases to failures within the lift's own round trips.
