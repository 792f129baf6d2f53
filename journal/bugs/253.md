# 253: An allocated receipt was dropped although the file lacked its invoice

- **Status:** fixed, unless the file's amounts add up by chance.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** The audit trail of a period had a receipt of 1,000 for an invoice of the period before. That invoice was set off.
- **Cause:** An allocated receipt was assumed to show in an invoice of the same file. The first fix compared only the totals, so a
  receipt of a later period that had paid a listed invoice hid that much.
- **Fix:** If the totals differ, each receipt must be explained by a paid amount: that of the invoice that it quotes, an equal one, or
  a sum. Otherwise it is unapplied, up to the open invoices that the file lacks. So is any further excess.
- **No fix:** If a later receipt has paid exactly the same amount of a listed invoice, the file equals one in which the listed receipt
  has paid it. That is the ordinary case. The next period's file has the later receipt, which is then held.
- **Test:** `holds_an_allocated_receipt_whose_invoice_the_file_lacks`,
  `holds_an_allocated_receipt_beside_an_invoice_that_a_later_receipt_has_paid`,
  `posts_a_first_audit_trail_whose_receipt_has_paid_an_earlier_invoice`.
  `holds_an_allocated_receipt_beside_an_equal_invoice_that_a_later_receipt_has_paid` is expected to fail.
- **Cost:** Such a receipt holds owed debt if the node lacks its payment, and its invoice was never posted or was posted net of it.
