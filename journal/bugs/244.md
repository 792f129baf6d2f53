# 244: A new invoice was set off before the credit note of its own file

- **Status:** fixed, except with a peer of 0.3.0, which sets off after every entry.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** A file had an invoice and its credit note, and the invoice was set off against an opposite bill before the credit
  note followed.
- **Cause:** Only a queued hold defers a set-off.
- **Fix:** If this firm has clearable debt, each such credit note is a [doubtful credit](../doubtful-credits.md) until it is
  saved.
- **Test:** `sets_off_no_part_of_a_new_invoice_that_its_own_file_credits`.
- **Cost:** Three more entries for each such credit note.
