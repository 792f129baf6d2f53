# 6201: An old record returns entries that both ends have lost and replaced

- **Status:** fixed if an honest holder with the current entries answers in time, and otherwise open.
- **Found by:** the campaign with lost directories.
- **Symptom:** Both ends lose entries, and continue. One loses its disk again, and a holder that was away, rolled back or dishonest answers first with the old
  entries. The node imports them, and the trustline stops with `log_conflict`, although another holder has the current log. `recover --without-logs` ends that.
- **Cause:** A node imports entries as they arrive, and both branches are authentic.
- **Fix:** Entries are imported once all holders have stated their last stamp, or half of them after 10 s, and the newest record goes first. An older branch then no longer
  continues the log, and is discarded.
- **Open:** The holders that answer may all be old, and a liar can state a later stamp. Only the peer then shows which branch is current, and it may be away during the import.
  The node would have to drop imported entries later, which the store cannot do for one trustline. Nothing is lost: the owner sees the conflict, and `recover --without-logs` ends it.
- **Not built:** Comparing with the peer's head before the import. A follower learns that head only after it has announced its own, so it needs a new message, and it does not help
  while the peer is away. Dropping the imported branch by itself would discard an invoice that both ends once saved, without the comparison that the owners make now.
- **Test:** `old_record_with_replaced_entries_does_not_prevail_over_a_current_one`, whose second case was expected to fail. `old_records_with_replaced_entries_do_not_prevail_over_the_peer`
  is expected to fail. The campaign destroys no further disk of a firm whose trustline may have lost entries.
- **Cost:** With an absent holder, the import starts after the 10 s for which the node waits anyway.
