# 271: A set-off makes a new invoice include its own credit

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201062).
- **Symptom:** A day book's credit note has lowered an invoice to 200, of which 150 are set off. An export shows a new invoice
  with 200 of 400 open. It is posted as 350, all clearable.
- **Cause:** The `surplus` of `compute_differences` in `books/src/import/compare/set_offs.rs` included the unexported set-off, so
  `locate_credit` took 150 of the credit note as applied elsewhere.
- **Fix:** The surplus has only credits and exported set-offs.
- **Test:** `posts_no_credited_part_because_another_invoice_was_set_off`, which failed before.
- **Cost:** If the program has a set-off that was never exported, credit beside it is no longer found on another invoice, which is
  then held.
