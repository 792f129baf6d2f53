# 391: A day book's credit note is deducted again after an export without totals

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200074, 200272).
- **Symptom:** An export without totals posts 800 of an invoice of 1,200, net of a credit note. A day book then posts that credit
  note, and the debt is 400.
- **Cause:** For a credit note that names no invoice, `check_credit_note` in `books/src/import/compare/credit_notes.rs` searches
  `list_deductions`, which omits the deductions without a total. The day book's own row of the invoice is refused, so it notes no
  total. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `books_no_credit_note_of_a_day_book_that_an_export_without_totals_has_deducted`, expected to fail.
- **Cost:** None.
