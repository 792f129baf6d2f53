# 253: An allocated receipt was dropped although the file lacked its invoice

- **Status:** partly fixed.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** The audit trail of a period had a receipt of 1,000 for an invoice of the period before. That invoice was set off.
- **Cause:** An allocated receipt was assumed to show in an invoice of the same file.
- **Fix:** What the receipts have allocated beyond the paid amounts of the file's invoices is unapplied, if the node has an open
  invoice that the file lacks. A receipt of a later period that has paid one of the file's invoices still hides that much.
- **Test:** `holds_an_allocated_receipt_whose_invoice_the_file_lacks`,
  `posts_a_first_audit_trail_whose_receipt_has_paid_an_earlier_invoice`.
  `holds_an_allocated_receipt_beside_an_invoice_that_a_later_receipt_has_paid` is expected to fail.
- **Cost:** Such a receipt holds owed debt if its invoice was never posted, or was posted net of it, as that of a day book does.
