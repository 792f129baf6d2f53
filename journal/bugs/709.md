# 709: An export through today passes while today has no notice

**Status:** fixed. **Found by:** the independent test of the clients (a model).

**Symptom:** That day's later set-off was in no export.

**Cause:** `check_notice` checked the notices of the period, not the period.

**Fix:** An export whose `to` has not ended, or that has no `to`, is refused with 409 `not_final`. Moving the rest of today into the next period was
tried and undone ([export-closings.md](../export-closings.md)).

**Test:** `period_that_has_not_ended_is_refused_also_without_a_notice`, `export_without_an_end_is_refused_or_continued_by_the_next_day`, which failed
before, and the reproduction `export_of_unfinished_day`.

**Cost:** A program that exports through today, or without `to`, must end yesterday or set `allow_provisional`.
