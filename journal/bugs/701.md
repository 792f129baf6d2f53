# 701: A set-off is booked into a day that was exported

**Status:** fixed, except after a restore (see Cost). **Found by:** reports, operator, journal (models).

**Symptom:** With a follower whose clock was 3 days slow, a set-off was in no export, and `attention` had no `wrong_clock`. An entry in flight at midnight had the same effect.

**Cause:** Exports took a day as complete at 00:10 UTC. `add_wrong_clock` never compared the two clocks.

**Fix:** An export or journal closes its period at the length of each log, and a later entry of that period is in the next one
([export-closings.md](../export-closings.md)). `attention` lists a connected peer whose wall clock differs by over a day.

**Test:** `late_entries_are_in_the_next_period_and_no_other` and the other tests of `report/tests/closings.rs`,
`entry_after_the_journal_of_its_day_is_in_the_next_journal_after_a_restart`, `wrong_clocks_need_attention`, and the reproduction `slow_peer_clock`.
They use the new interface, so only the reproduction ran before the fix.

**Cost:** An export writes `contacts.json`, and exports and journals run one at a time. A restore loses the closings since its backup, and with them a
late entry that awaited the next export: `late_entry_is_exported_after_a_restore_that_loses_the_closing` is expected to fail.
