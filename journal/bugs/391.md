# 391: A day book's credit note is deducted again after an export without totals

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200074, 200272).
- **Symptom:** An export without totals posts 800 of an invoice of 1,200, net of a credit note. A day book then posts that credit
  note, and the debt is 400.
- **Cause:** For a credit note that names no invoice, `check_credit_note` in `books/src/import/compare/credit_notes.rs` searches
  `list_deductions`, which omits the deductions without a total. The day book's own row of the invoice is refused, so it notes no
  total.
- **Fix:** Imported and typed credit notes share one test, `Deduction::may_include_credit_note`, and one that names no invoice is
  compared with the unknown deductions too. A typed one had the same fault, and was not compared with a larger deduction either. Both
  routes also missed one that was over 45 days older than the import; it now counts unless it precedes the invoice.
- **Test:** `books_no_credit_note_of_a_day_book_that_an_export_without_totals_has_deducted`, which failed before, and
  `asks_about_an_earlier_credit_note_by_each_route_whether_it_names_its_invoice_or_not`.
- **Cost:** A credit note that names no invoice, and is dated no later than an import without totals, needs a decision.
