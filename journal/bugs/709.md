# 709: An export through today passes while today has no notice

**Status:** fixed. **Found by:** the independent test of the clients (a model).

**Symptom:** That day's later set-off was in no export.

**Cause:** `check_notice` checked the notices of the period, not the period.

**Fix:** An export whose `to` has not ended is refused with 409 `not_final`. After one without `to`, or a journal through today, the rest of today
is in the next period ([export-closings.md](../export-closings.md)).

**Test:** `period_that_has_not_ended_is_refused_also_without_a_notice`, `later_entries_of_an_unfinished_day_are_in_its_repeat_or_in_the_next_period`, and the
reproduction `export_of_unfinished_day`.

**Cost:** A program that exports through today must end yesterday, or set `allow_provisional`.
