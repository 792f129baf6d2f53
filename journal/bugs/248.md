# 248: A receipt beside one that was recorded before its invoice is not held

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** A row of 400 is recorded before its invoice of 600 is posted. A day book has that invoice, that receipt and
  another of 200. Nothing is held, and the paid 200 is clearable.
- **Cause:** One unapplied payment stood for two receipts.
- **Fix:** A payment explains only one thing in an import.
- **Test:** `holds_a_receipt_beside_one_that_was_recorded_before_its_invoice` failed before the fix.
- **Cost:** Not measured.
