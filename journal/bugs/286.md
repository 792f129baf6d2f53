# 286: A credit note above the remainder of a held invoice pays another one

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 502194, 502328, 504687).
- **Symptom:** Of an invoice of 400, 150 is set off and 250 is held. An imported credit note of 400 names it, and lowers another
  invoice. When the hold ends, the cancelled invoice is clearable. The balance is right.
- **Cause:** `find_credited_invoice` in `books/src/import/compare/trustline.rs` dropped the invoice's number if less was open, and
  credit that names no invoice skips held ones.
- **Fix:** The credit note keeps the number if this firm holds that invoice, and that much of it is not credited yet, which is the
  ledger's limit. Planned credit notes count toward that limit.
- **Test:** `lowers_the_held_invoice_that_a_credit_note_above_its_remainder_names`, which failed before,
  `clears_no_invoice_that_a_credit_note_above_its_remainder_cancels`, `posts_credit_notes_that_together_exceed_a_held_invoice`.
- **Cost:** None known.
