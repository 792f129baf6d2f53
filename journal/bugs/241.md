# 241: An invoice with an ambiguous number was not held

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** An invoice was saved with 30 December and exported with 4 January as paid. The row was refused, and 1,000 was set
  off.
- **Cause:** A row without an identity was dropped.
- **Fix:** What it shows as paid is held of each unlisted invoice that it may be, for all three causes of that error.
- **Test:** `holds_the_invoice_that_a_row_with_an_ambiguous_number_may_be`.
  `recognizes_a_queued_or_partly_paid_invoice_without_its_prefix` asserted that nothing is held, and now asserts the hold.
- **Cost:** Not measured.
