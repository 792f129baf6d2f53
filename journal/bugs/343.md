# An export without debits turned booked credits into returns

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** An overlapping file had only credits, so its amounts had no sign. Each booked credit in it opened a return.
- **Cause:** The fix of [314](314.md) took any ambiguity of a row for a changed status.
- **Fix:** Only the row's own status counts.
- **Test:** `opens_no_return_for_a_booked_credit_that_a_later_file_lists_without_debits`.
- **Cost:** None.
