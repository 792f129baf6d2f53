# 12411: A typed credit note whose row has another date counts twice

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** 400 were clearable for 700.
- **Cause:** Any other date was a conflict.
- **Fix:** Equal totals are one credit note if the dates are at most 3 days apart, or if the saved one has the day of its entry and the row is earlier. A refused credit note is skipped once its question is decided.
- **Cost:** A second credit note with the same number and total within those bounds is missed, as in 0.5.0.
- **Test:** `books/typed_credit_note_with_other_date_counts_twice` in checks/finds, and crates/reconciliation/src/import/tests.
