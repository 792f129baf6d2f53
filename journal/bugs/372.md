# A row from before an import without totals was booked if it equalled the lowered remainder

- **Status:** fixed. It was a remaining case of [301](301.md).
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** An invoice was posted as 600, and 200 was set off. The deducted 400, dated before the import, was booked.
- **Cause:** An amount that equals the remainder after a set-off or a credit counted as later money, whatever its date.
- **Fix:** A payment with a value date is judged by that. One of the day of the import still passes if only a set-off has lowered
  the invoice. The month with Odoo in `tests/node/month.rs` had this very input: its payments were dated two days before the import,
  the set-off and the announcement that they follow. They now have the day of the run.
- **Test:** `books_no_row_from_before_an_import_without_totals_that_equals_the_lowered_remainder`.
- **Cost:** Such a row needs a decision.
