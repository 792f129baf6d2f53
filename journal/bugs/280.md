# 280: An invoice is posted in full after its credit note was refused

- **Status:** fixed by a question.
- **Found by:** the model test of payments and imports, written by a model (seeds: 301266).
- **Symptom:** A credit note is refused because its invoice is not on the trustline. An older export then posts that invoice, and
  all of it is clearable.
- **Cause:** The refusal left no note.
- **Fix:** It is noted like the receipt of 265. A row that is not net of it is `unclear`, unless the credit note is imported
  beside it.
- **Test:** `posts_no_invoice_in_full_after_its_refused_credit_note`, whose history failed before, and
  `posts_no_invoice_in_full_that_a_refused_credit_note_has_named`.
- **Cost:** A question if an e-invoice, a day book or an export that may be older is imported after the credit note and without it.
  See [2402](2402.md).
