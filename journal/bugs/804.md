# A dishonest neighbour aborts an edge, saves a refused document, hides entries or backdates invoices

**Status:** Open. No code was tried for any part.

**Found by:** The documents (by models).

| Symptom | Cause | Analysis of a fix | Test, expected to fail |
|---|---|---|---|
| A creditor aborts the edge of a debtor that has committed | Its abort is final, and an entry needs both signatures | None exists. If the commit prevailed, an honest creditor that had released its upstream edge would lose instead, and a dishonest one can still refuse to sign. The debtor has the secret and both logs as evidence | `dishonest_creditor_cannot_abort_the_edge_of_a_reachable_debtor_that_has_committed` |
| A sequencer refuses a document, and appends it later | The proposal stays valid until a later one of the follower is in the log | Possible. The follower stores the highest refused nonce before it answers, and takes an entry at or below it for a violation. An honest sequencer with an old disk must then never replay such an entry from its tail, or the trustline stops for good. That needs the fault campaign, and a new field in the store | `sequencer_cannot_save_a_document_that_it_has_refused` |
| A node with an empty disk gets an old prefix | Only the neighbour has the log, and each prefix is validly signed | None exists with two copies: the run equals one in which the later entries were never made. It needs a third holder of each head. A backup bounds the loss | `neighbour_cannot_hand_an_old_prefix_to_an_empty_disk` |
| A sequencer books ten invoices on ten past days, and all are approved | The daily approval limit counts by booking day, and the follower accepts old booking times after an absence | Possible with new entry rules: the follower's acknowledgement gives its own day, and the limit counts by that. An honest backlog of a follower that was away would then need approvals | `sequencer_cannot_backdate_invoices_past_the_daily_approval_limit` |

**Cost:** None.
