# Settling with a blocked key

`block` promises that open reservations still settle. Bugs [10901](bugs/10901.md) and [10908](bugs/10908.md) showed three ways in which they did not.

## Who may connect

| Option | Result |
|---|---|
| Only while the blocker has an open lift (0.5.0) | The blocked sequencer never gets the acknowledgement of the last `settle` entry |
| Also while one of the last 1,024 entries is a `settle` that it may lack | Built. A sweep of a crash at each step of a lift still failed: a firm whose offer had never arrived needs the comparison to learn that, and the blocker's log shows nothing |
| Always | Not built. The connection would end and return for ever, or a thief would stay connected |
| Until one connection of the blocker's run has caught up and been drained | Chosen. A request for older entries than a lift can need ends that too |

## The sequencer's tail

The follower refuses a document or a reservation of the blocked key, and no `settle` entry can pass it. So the sequencer must drop it.

| The sequencer drops its tail | Campaign with lost directories and blocked keys |
|---|---|
| Whenever it is told of the block | Seed 14 of 60 fails: the follower had shown a dropped reservation before it lost its disk |
| If the follower's head is the confirmed one, and it reports no lost disk | 1 of 1,500 seeds fails the same way. Its old disk was not detected, because the acknowledgements were deferred and a holder lied |
| If the follower says that it has caught up in its current run (`TailRefused`) | 3,000 of 3,000 pass. Chosen |

The second option would have turned a delay into a possible split, so the narrower third stands, and [12300](bugs/12300.md) stays open.

Accepting the reservation instead was not built: a lift that a node learns of in a catch-up can commit, so a thief could forgive the debts of the firm whose key it has.
