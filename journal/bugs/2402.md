# 2402: A credit note that is imported before its invoice blocks that invoice

- **Status:** fixed. It was a regression of the fix of [280](280.md).
- **Found by:** a model that tested the fix of 280 on real nodes.
- **Symptom:** A credit note of 100 is refused because its invoice of 500 is not on the trustline. Each later export without totals shows
  400 open, and was refused until `--release`. A day book with the 500 and the file of the credit note refused each other.
- **Cause:** The note of the refusal lacked the credit note's number, so no hold could wait for it, and the invoice was refused instead.
- **Fix:** A note has that number (`compare/early_credit_notes.rs`). A day book, an e-invoice or an export without totals posts the invoice, and the
  credit note is then held like any refused one. A first fix took a later export for proof that its open amount is net, and caused [2403](2403.md).
- **Test:** `posts_an_invoice_and_its_earlier_credit_note_that_are_imported_separately`, which failed before,
  `holds_all_earlier_credit_notes_of_an_invoice_until_they_are_saved`, and four more in `earlier_files.rs`.
- **Cost:** One more entry for such a credit note, and its hold until it is imported again. If an open amount without a total was net of it,
  the hold lasts until `--release` or a later export with totals, because an unapplied credit note gives the same files. The script that found this
  bug thus ends with 300 of 400 clearable, where it had none. An invoice that is issued by hand net of the credit note is held for that
  amount too. A credit note that an earlier build has refused still blocks its invoice, until one command has both files.
