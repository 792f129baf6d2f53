# 701: A set-off is booked into a day that was exported

**Status:** partly fixed (see Open). **Found by:** reports, operator, journal (models).

**Symptom:** With a follower whose clock was 3 days slow, a set-off was in no export, and `attention` had no `wrong_clock`. An entry in flight at midnight had the same effect.

**Cause:** Exports took a day as complete at 00:10 UTC. `add_wrong_clock` never compared the two clocks.

**Fix:** An accounting export with the full token closes a period that has ended at the length of each log that has caught up, and a later entry of that period is in the next one
([export-closings.md](../export-closings.md)). `attention` lists a connected peer whose wall clock differs by over a day.

**Test:** `late_entries_are_in_the_next_period_and_no_other` and the other tests of `report/tests/closings.rs`,
`only_a_confirmed_export_with_the_full_token_moves_late_set_offs`, `wrong_clocks_need_attention`, and the reproduction `slow_peer_clock`.
They use the new interface, so only the reproduction ran before the fix.

**Cost:** An export writes `contacts.json`, and accounting exports run one at a time.

**Open:** A first fix closed on every request, and was undone where it caused 726 to 729. Without a closing, a late entry is only in a repeat of its own period.
Expected to fail: `late_entry_is_in_one_of_two_consecutive_journals`, `journal_of_an_unfinished_period_is_refused_or_continued_by_the_next`,
`late_entry_is_exported_after_an_export_of_a_stale_trustline`, `backdated_entries_of_a_new_trustline_are_in_the_next_period` and
`late_entry_is_exported_after_a_restore_that_loses_the_closing`.
