# 726: Two views of today's journal move invoices into the next period

**Status:** fixed. **Found by:** a tester of the reports (a model).

**Symptom:** After read-only journals of today on two consecutive days, the rest of the first day was dated on the second day for good.

**Cause:** A regression of the fix of 701. Any token's journal made a provisional closing, and any request that started on the next day made it final.

**Fix:** Journals use booking dates and save nothing. An accounting export closes only with the full token, and only a period that has ended ([export-closings.md](../export-closings.md)).

**Test:** `journal_changes_no_later_journal`, `only_a_confirmed_export_with_the_full_token_moves_late_set_offs`, `period_that_has_not_ended_closes_none_of_its_days`,
and the reproduction `closing_cases --case misdated`. Only the reproduction ran before the fix.

**Cost:** A late entry is again only in a repeat of its own journal, as in 0.3.0 ([701](701.md)).
