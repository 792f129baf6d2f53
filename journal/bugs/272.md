# 272: An older export posts an invoice that one without totals has shown as paid

- **Status:** fixed. It was a regression of 22b3c28.
- **Found by:** the model test of payments and imports, written by a model (seed 200784).
- **Symptom:** An export without totals lists an unposted invoice of 1,000 as paid. An older export then posts it, and all of it is
  clearable.
- **Cause:** `describe_skipped` in `books/src/import/compare/skipped.rs` notes no closed row with a total of 0, because that may get
  its lines later. `normalize_sign` in `item.rs` gives that total to each paid row of a file without totals, as in 396.
- **Fix:** `normalize_sign` leaves such a row without a total. Rows without dates were compared by their totals, so the same loss
  followed if only one of the two files had totals; an unknown total now matches any.
- **Test:** `posts_no_invoice_that_an_export_without_totals_has_shown_as_paid` and
  `posts_no_invoice_that_an_earlier_file_has_shown_as_paid_if_either_lacks_totals`, which failed before.
- **Cost:** In a file without totals, an invoice that is listed before it has lines needs `--release` later.
