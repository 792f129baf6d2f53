# 204: A bilateral set-off passed a queued hold

- **Status:** fixed. Release 0.3.0 is no longer a peer, and [explicit set-offs](../explicit-set-offs.md) have replaced the fix below.
- **Found by:** the independent tests of the core and the page, by a model.
- **Symptom:** An opposite invoice paid the invoice that a hold was queued for, behind a reservation or at an offline follower.
- **Cause:** `cancel_free_claims` ran after every entry, and the sequencer knew nothing of the follower's outbox.
- **Fix:** The follower reports its waiting holds. While either end has one, entries defer their set-offs, and a `mature` entry makes them
  afterwards. Part of [ledger version 4](../ledger-version-4.md).
- **Test:** The tests of `waiting_holds.rs` in the simulator. The reproductions `set_off_passes_queued_hold` and
  `queued_hold_loses_to_invoice` pass.
- **Cost:** Needs ledger version 4 at both ends, and format 4. Each entry is 2 bytes longer. Two messages for each hold of a follower, and
  one entry if a set-off was deferred. A ping before an invoice that may cause a set-off on a silent connection.
- **Later finds in this fix:** the sequencer of a link that was cut but not yet timed out still passed the hold, which the ping ends. Three of
  2,000 campaign seeds kept a timer, because a deferred set-off waited for a clock that had stepped back behind the log. Each has a test
  that failed first.
- **With a peer of 0.3.0:** a queued dispute or announcement now passes its issuer's own unsent invoices, which had set its debt off:
  `queued_hold_precedes_the_earlier_invoices_of_its_issuer_with_a_peer_of_ledger_version_3`. It passes at most 1,024 invoices and holds, and no other document.
  A dispute without a direction was checked only on real processes, against the binary of 0.3.0 on each side.
  The rest stays open:

  | Case | Why |
  |---|---|
  | The old node is the sequencer, and has the opposite invoice | No complete fix exists. It appends that invoice even on a link that is cut, so no message can stop it. Only a term that disables set-offs in advance could, and that ends all clearing on the trustline. A proposal in the frame of the follower's head would come first at a reconnection, but is a violation whenever the old node has a write in flight |
  | A hold waits for a reservation, and an opposite invoice arrives | A new sequencer could keep such invoices waiting, but for up to a week, against the promise that invoices continue beside a reservation. Not built |

  The expected failure had lowered the version after an entry of version 4, which ends the connection. It now starts with version 3, and fails by the set-off.
