# 392: A typed credit note is deducted again while an import holds its invoice

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201941).
- **Symptom:** An invoice of 600 is posted as 470, net of a credit note of 130. A later export holds 270 for a payment. The credit
  note is then typed with its date, and is saved without a question. The debt is 340, and the hold 140.
- **Cause:** `find_including_deduction` in `books/src/import/deductions.rs` takes any credit note up to the held amount as the
  answer to that hold, even if it equals the deduction and precedes the first import. This is from reading the code; no fix has
  confirmed it.
- **Fix:** Not tried.
- **Test:** `asks_about_a_deducted_credit_note_while_its_invoice_is_held`, expected to fail.
- **Cost:** None.
