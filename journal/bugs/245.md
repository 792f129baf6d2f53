# 245: A queued invoice that an export showed as paid was not held

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** The peer was offline. An export without totals queued an invoice, and the next one showed it as paid. No row was
  reported, and the invoice was clearable on reconnection.
- **Cause:** The closed row looked like a changed total, which was a `conflict` without a hold, and was then skipped as closed.
- **Fix:** Only an open row has a changed total, and a lower one now holds the difference too.
- **Test:** `holds_a_queued_invoice_that_an_export_without_totals_shows_as_paid`. `shares_a_limit_between_files_and_the_outbox`
  asserted that a lower total holds nothing, and now asserts the hold.
- **Cost:** Not measured.
