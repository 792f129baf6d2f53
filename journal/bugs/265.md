# 265: An older export posts an invoice that a receipt has covered

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201131).
- **Symptom:** A day book's invoice of 1,200 is refused for a receipt of 600. An export from before the receipt then posts it, and
  all 1,200 are clearable.
- **Cause:** `split_receipts` in `books/src/import/compare/receipts.rs` notes no part for a refused invoice, and
  `find_earlier_contradiction` in `skipped.rs` ignores `SkipCause::Receipt` for any row with an open amount. This is from reading
  the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `remembers_the_receipt_of_a_refused_invoice_for_an_older_export`, expected to fail.
- **Cost:** None.
