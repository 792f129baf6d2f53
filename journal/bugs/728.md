# 728: A read-only download removes entries from a series of journals

**Status:** partly fixed. **Found by:** a tester of the reports (a model).

**Symptom:** A nightly job wrote the journal through today, and continued from tomorrow. After another user's download of that period, the rest of the day was in neither file.

**Cause:** Any overlapping request replaced the provisional closing.

**Fix:** No journal and no read-only request changes a later answer ([export-closings.md](../export-closings.md)). But the job now lacks the rest of the day
with or without that download, as in 0.3.0. It must end its period yesterday, or write the period again. So the reproduction `closing_cases --case omitted` still fails, and so does its control.

**Test:** `journal_changes_no_later_journal`. `journal_of_an_unfinished_period_is_refused_or_continued_by_the_next` is expected to fail.

**Cost:** That of [726](726.md).
