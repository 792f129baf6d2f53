# 727: Two consecutive journals have the same invoices

**Status:** fixed. **Found by:** a tester of the reports (a model).

**Symptom:** After one view through today, a journal from tomorrow and then one through today both had the rest of today.

**Cause:** A regression of the fix of 701. A journal without `to` was written as if the provisional closing were final, but did not save that.

**Fix:** There are no provisional closings, and journals have none at all ([export-closings.md](../export-closings.md)).

**Test:** `journal_changes_no_later_journal`, `periods_in_any_order_and_with_overlapping_exports_have_each_entry_once`, and the reproduction
`closing_cases --case doubled`. Only the reproduction ran before the fix.

**Cost:** That of [726](726.md).
