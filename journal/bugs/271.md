# 271: A set-off makes a new invoice include its own credit

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201062).
- **Symptom:** A day book's credit note has lowered an invoice to 200, of which 150 are set off. An export shows a new invoice
  with 200 of 400 open. It is posted as 350, all clearable.
- **Cause:** The `surplus` of `compute_differences` in `books/src/import/compare/set_offs.rs` includes the unexported set-off, so
  `locate_credit` takes 150 of the credit note as applied elsewhere. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `posts_no_credited_part_because_another_invoice_was_set_off`, expected to fail.
- **Cost:** None.
