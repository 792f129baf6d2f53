# 272: An older export posts an invoice that one without totals has shown as paid

- **Status:** open. It is a regression of 22b3c28.
- **Found by:** the model test of payments and imports, written by a model (seed 200784).
- **Symptom:** An export without totals lists an unposted invoice of 1,000 as paid. An older export then posts it, and all of it is
  clearable.
- **Cause:** `describe_skipped` in `books/src/import/compare/skipped.rs` notes no closed row with a total of 0, because that may get
  its lines later. `normalize_sign` in `item.rs` gives that total to each paid row of a file without totals, as in 396.
- **Fix:** Not tried.
- **Test:** `posts_no_invoice_that_an_export_without_totals_has_shown_as_paid`, expected to fail. Its history passes on an earlier build.
- **Cost:** None.
