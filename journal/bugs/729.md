# 729: Set-offs are exported again after a restore

**Status:** fixed. **Found by:** a tester of the reports (a model).

**Symptom:** An exported period was requested again while a restored node lacked its entries. When the peer returned them, they counted as late, and were in the next export too.

**Cause:** A regression of the fix of 701. An unknown trustline was closed at length 0 from a day after the restore, and a log that was rolled back with `entry-counts.json` at its old length.

**Fix:** An export closes only the logs that were compared with the peer's in this run. A trustline inherits closings only if both of its logs were empty in this run ([export-closings.md](../export-closings.md)).

**Test:** `entries_of_a_trustline_that_returns_after_a_restore_keep_their_period`, `export_of_an_old_ledger_closes_nothing`, and the reproductions
`closing_cases --case restored` and `--case rollback`. Only the reproductions ran before the fix.

**Cost:** A late set-off on a stale trustline is again only in a repeat of its own period ([701](701.md)).
