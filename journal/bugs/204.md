# 204: A bilateral set-off passed a queued hold

- **Status:** fixed between nodes of 0.4.0. Open with a peer of 0.3.0, which validates every entry with the old rules:
  `queued_hold_is_saved_in_full_with_a_sequencer_of_ledger_version_3` is expected to fail.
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
