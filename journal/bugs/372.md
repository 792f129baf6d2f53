# A row from before an import without totals was booked if it equalled the lowered remainder

- **Status:** fixed. It was a remaining case of [301](301.md).
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** An invoice was posted as 600, and 200 was set off. The deducted 400, dated before the import, was booked.
- **Cause:** An amount that equals the remainder after a set-off or a credit counted as later money, whatever its date.
- **Fix:** That holds only for a payment without a value date. Any other is judged by its date.
- **Test:** `books_no_row_from_before_an_import_without_totals_that_equals_the_lowered_remainder`.
- **Cost:** Such a row needs a decision.
