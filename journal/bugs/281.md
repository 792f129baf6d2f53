# 281: A paid invoice that an import has skipped is not held when it is issued by hand

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 301173, 302539, 302887, 501684).
- **Symptom:** A payment without invoices lies on an invoice that an export shows as void, or as paid by other money. The export
  skips the payment's own invoice as paid, without a question. The owner issues that by hand, and it is clearable until the next
  import.
- **Cause:** The hold of 279 follows only the notes of refused rows.
- **Fix:** Not tried. `list_refused_invoices` could also read the notes of closed rows, but every trustline with a paid row would
  then be reviewed for 45 days.
- **Test:** `holds_a_skipped_paid_invoice_that_is_issued_by_hand`, expected to fail.
- **Cost:** None.
