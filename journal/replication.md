# Trustline replication and the write barrier

## Problem

Every lift hop writes two entries at two ends, plus a verdict, and a two-core machine manages 6,000 to 8,000 commits a
second for all of its processes. So the number of commits per hop matters more than anything else in the log protocol. At
the same time nothing may be shown or acted on before both ends have it.

## Options

These were compared by counting commits and messages on paper. Only the chosen ones were built.

| Question | Option | Cost | Chosen |
|---|---|---|---|
| When does a follower act on an entry? | After its own commit | The downstream reservation needs a second commit | |
| | At once, with every output waiting for the commit | Upstream entry and downstream append share one commit | yes |
| When does the sequencer store an acknowledgement? | At once | One more commit for each entry | |
| | With the next commit, or after 1 s | After a crash it fetches the tail from the follower again | yes |
| When is a follower's document written to the outbox? | Before it is proposed | Three commits for each invoice | |
| | Only when it is answered `queued` | Two commits; a crash before the reply loses nothing the client was told | yes |
| Who waits when an invoice is blocked by a reservation? | The sequencer keeps it | Nonces would enter the log out of order, so a replay could not be told from a delay | |
| | The proposer proposes again after a `settle` | One more round trip, rarely | yes |
| Who proposes a `settle`? | The follower | One more message when the sequencer decides last | |
| | The sequencer, with the follower's code from its verdict signal | None | yes |
| What starts a new plan epoch? | A counter in every push | Both ends must agree on when a neighbour is silent | |
| | The connection, plus two switch counts | A silent neighbour costs a TLS handshake | yes |

## Details that were wrong in the first sketch

- **Catching up has to be remembered for the whole run.** Node 1 polls only when both trustlines have caught up. If a
  disconnect reset that, a paused initiator would be disconnected after 5 s and the loop would stall for 120 s.
- **A rejection can overtake the `settle` that lifts the block,** or follow it. The outbox counts unblocking entries and
  proposes again at once if the count moved since the proposal.
- **The sequencer must tell loop detection of a debt when the entry leaves, not when it is acknowledged.** Otherwise the
  follower's push, which does not wait for the disk, arrives before the debt that it plans, and is pushed back.
- **A sequencer could hold back a follower's reservation and append it on a later connection,** when the follower has
  forgotten the lift, and then commit it with the secret. So a downstream reservation without a lift is inherited only during
  the first catching up of a run. Later it is unmatched, and is always aborted.
- **A wiped node replays old lifts one trustline at a time.** A lift whose one edge committed is kept, without a timer,
  until the other edge turns up, because that edge may still be open. The alternative, an index of all entries by lift id,
  would add a random page write to every commit.
- **Switching clearing off by reconnecting** was simplest, but invoices sent just afterwards would be answered `queued`.
