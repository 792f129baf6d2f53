# 281: A paid invoice that an import has skipped is not held when it is issued by hand

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 301173, 302539, 302887, 501684).
- **Symptom:** A payment without invoices lies on an invoice that an export shows as void, or as paid by other money. The export
  skips the payment's own invoice as paid, without a question. The owner issues that by hand, and it is clearable until the next
  import.
- **Cause:** The hold of 279 follows only the notes of refused rows.
- **Fix:** After an import has skipped an invoice as paid or cancelled, that invoice enters the outbox with a hold of all
  of it, unless an import posts it (`import/closed_invoices.rs`). To follow 279 would have reviewed each trustline with a paid row after
  every change. So the node keeps these notes in an index in memory, which it reads from the logs before its first request and again after
  each trustline's first catch-up. See also [2409](2409.md).
- **Test:** `holds_a_skipped_paid_invoice_that_is_issued_by_hand` and
  `holds_an_invoice_that_is_issued_without_a_file_after_an_import_has_skipped_it_as_paid`, which failed before.
- **Cost:** That hold, until an export explains it, or until `--release` if the invoice is owed again. Two more reads of each trustline's
  notes after a start, which were not measured. A note that only the peer has after a restore counts from about a second after the catch-up.
