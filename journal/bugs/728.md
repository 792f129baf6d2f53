# 728: A read-only download removes entries from a series of journals

**Status:** fixed. **Found by:** a tester of the reports (a model).

**Symptom:** A nightly job wrote the journal through today, and continued from tomorrow. After another user's download of that period, the rest of the day was in neither file.

**Cause:** Any overlapping request replaced the provisional closing. Without closings, as in 0.3.0, the job always lacked the rest of the day.

**Fix:** No journal and no read-only request changes a later answer, and a journal whose `to` has not ended is refused with 409 `not_final`
([export-closings.md](../export-closings.md)). The reproduction `closing_cases --case omitted` now stops at that refusal.

**Test:** `journal_changes_no_later_journal`, `journal_of_an_unfinished_period_is_refused_or_continued_by_the_next`, which failed before, and
`daily_journals_have_each_entry_once_although_the_peers_clocks_are_slow`.

**Cost:** A job that overwrites the current month's journal must omit `to`, or set `allow_provisional`.
