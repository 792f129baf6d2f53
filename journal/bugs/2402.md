# 2402: A credit note that is imported before its invoice blocks that invoice

- **Status:** partly fixed. It is a regression of the fix of [280](280.md), which stays, because that bug made credited debt clearable.
- **Found by:** a model that tested the fix of 280 on real nodes.
- **Symptom:** A credit note of 100 is refused because its invoice of 500 is not on the trustline. Each later export without totals shows
  400 open, and was refused until `--release`. A day book with the 500 and the file of the credit note refuse each other.
- **Cause:** An open amount without a total counted as the total, however late its export was.
- **Fix:** It counts as net of the credit note if the export has an invoice of that customer that is dated after the credit note's import.
  That is the proof of [379](379.md).
- **Still open:** An export without such an invoice may be older than the credit note, and is refused until `--release`. A day book is
  refused until one command has both files, as its message says. To post the invoice with a hold of the credit note's amount would
  end both refusals, and was not tried. An invoice that is issued by hand net of the credit note is held for that amount too.
- **Test:** `posts_an_open_amount_without_a_total_from_an_export_that_is_later_than_its_refused_credit_note`, which failed before. Expected
  to fail: `posts_an_invoice_and_its_earlier_credit_note_that_are_imported_separately`.
- **Cost:** None measured. As in 379, the CSV files of one request count as one export.
