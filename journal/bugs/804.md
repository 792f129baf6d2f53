# A dishonest neighbour aborts an edge, saves a refused document, hides entries or backdates invoices

**Status:** The refused document is fixed. Backdating is bounded, also [after a lost disk](#after-a-lost-disk). An old prefix ends no earlier than the
[recovery record](../recovery-record.md). The aborted edge is a [documented outcome](../split-attribution.md#second-reading-of-the-proofs).

**Found by:** The documents (by models).

| Symptom | Cause | Analysis of a fix | Test, expected to fail |
|---|---|---|---|
| A creditor aborts the edge of a debtor that has committed | Its abort is final, and an entry needs both signatures | None exists. If the commit prevailed, an honest creditor that had released its upstream edge would lose instead, and a dishonest one can still refuse to sign. The debtor has the secret and both logs as evidence | None. `dishonest_creditor_that_aborts_a_committed_edge_` asserts the outcome |
| A node with an empty disk gets an old prefix | Only the neighbour has the log, and each prefix is validly signed | None exists with two copies: the run equals one in which the later entries were never made. It needs a third holder of each head. A backup bounds the loss | `neighbour_cannot_hand_an_old_prefix_to_an_empty_disk` |
| A sequencer books ten invoices on ten past days, and all are approved in the first catch-up after the follower's start | The daily approval limit counts by booking day | That catch-up equals the return of an honest history to an old disk. The follower's own signature would tell them apart, but a sequencer can offer an earlier ledger version, which returns none | `sequencer_cannot_backdate_invoices_in_the_first_catch_up_of_a_run` |

**Fix:** A sequencer could refuse a document and append it later, because a proposal stays authentic until the log has a later nonce. The
follower now stores a digest of each refused or withdrawn proposal before it answers, and takes an entry with it for a violation. A bound on
the nonce alone was rejected: a thief or a copy of the node uses the same nonces, and the owner could never catch up with that log.

**Test:** `sequencer_cannot_save_a_document_that_it_has_refused`, which failed before, also across a restart.

**Cost:** Store format 5, and one sync for each refusal at a follower. It caused [141](141.md) and [142](142.md).

## Backdated invoices

**Fix:** Once it has caught up, the follower counts the invoices that are approved automatically and dated over a day behind its own clock. A
slow clock uses at most two daily limits in 24 hours, so a batch beyond that is a violation. Its text asks the owner to block the peer, or to
restart the node to accept the entries. A check of synced connections alone was rejected, because the same entries return in the next catch-up.
Automatic disputes were rejected, because a bilateral set-off is part of the invoice's own entry.

**Test:** `sequencer_cannot_backdate_invoices_past_the_daily_approval_limit`, which failed before, and now also covers a new connection.
`slow_clock_of_a_sequencer_gets_each_daily_approval_limit` is the honest case.

**Cost:** A liar still gets two limits of past days, beside those of the days within 24 hours of the follower's clock. An original that wakes after its
copy has taken more than two limits needs a restart.

## The first catch-up

Every release that can still connect returns the follower's signature after a loss. So the count now covers the first catch-up too, except for the entries up to that
signature, and for a log whose loss the follower knows of: a sequencer that has itself come back from a record may lack the signature.
`sequencer_cannot_backdate_invoices_in_the_first_catch_up_of_a_run` passes. A restart no longer accepts a refused batch; a restore does.

## After a lost disk

The follower wrote each batch before it could compare the hash of that signature, so a liar could replace the lost entries by backdated ones, or withhold the signature.

**Fix:** Every entry is checked. At the first one that fails a check of its time, its approval or its refusal, the follower hashes the rest up to the signed head, and
keeps each hash. On the next connection, exactly those entries are exempt. Its acknowledgements meanwhile have no signature, so the liar gains none, and no message changes.

**Without a signature:** A sequencer that has come back from a part of its record has no signature of that part, and a node that has replaced its key may be unable to check
one. A liar can send what the first sends, and the follower has nothing else. Refusing would lose saved invoices. Accepting and listing `lost_entries` let the invoices count as approved
(`sequencer_that_feigns_a_lost_disk_cannot_backdate_invoices`). So beyond two limits the catch-up stops with `unproven_invoices`, until the owner runs `sinbrook unblock`.
The confirmation of a restore does not accept them, because it is given for all trustlines and before the entries arrive. Pausing only the set-offs would not do: a batch can have its own.
An honest pair whose history of past days is not in the follower's record pays with one command.

**Test:** `sequencer_cannot_backdate_the_entries_that_it_returns_to_a_lost_disk`, whose first case was expected to fail. `lost_disk_gets_the_approved_invoices_of_past_days_back` is the honest case. `recovery.test.js` has the acceptance on real nodes.

**Cost:** A follower that needs more than two approval limits of past days from its peer, and not from its record, receives those entries twice, and keeps 32 bytes for each meanwhile.
