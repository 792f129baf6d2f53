# 247: The open amount of a refused invoice is forgotten

- **Status:** fixed by a question.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** An export shows 400 of 1,200 as open, and the row is refused because of a recorded credit of 400. A day book
  then posts the invoice, and 800 is clearable.
- **Cause:** The note of a skipped invoice had only its cause, and an `unclear` row stopped only an e-invoice.
- **Fix:** An import notes the open amount of each reduced invoice that it does not post, whatever the reason
  (`compare/open_amounts.rs`). A later row with more is `unclear` until `--release`. A paid row that is `unclear` is noted as
  closed. The model's exclusion is removed.
- **Test:** `remembers_the_open_amount_of_a_refused_invoice`, which failed before, and
  `posts_no_more_than_an_earlier_file_has_shown_of_a_refused_invoice`.
- **Cost:** One note for each such row. The peer can read its open amount.
