# 6201: An old record returns entries that both ends have lost and replaced

- **Status:** open.
- **Found by:** the campaign with lost directories.
- **Symptom:** Both ends lose entries, and continue. One loses its disk again, and a holder that was away, rolled back or dishonest answers first with the old
  entries. The node imports them, and the trustline stops with `log_conflict`, although another holder has the current log. `recover --without-logs` ends that.
- **Cause:** A node imports entries as they arrive, and both branches are authentic.
- **Fix:** None yet. Importing the newest record first is not enough, since a liar can put old entries behind new settings. Each catch-up after a loss
  would have to start a generation, with a setting that limits the older generations to the length of that time, and the import would have to
  wait for the settings of all holders. A time in place of the generation fails after a clock that was ahead.
- **Test:** `old_record_with_replaced_entries_does_not_prevail_over_a_current_one` is expected to fail. The campaign destroys no further disk of a firm
  whose trustline may have lost entries.
