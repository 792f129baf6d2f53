# 253: An allocated receipt was dropped although the file lacked its invoice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** The audit trail of a period had a receipt of 1,000 for an invoice of the period before. That invoice was set off.
- **Cause:** An allocated receipt was assumed to show in an invoice of the same file. The first fix compared only the totals, so a
  receipt of a later period that had paid a listed invoice hid that much.
- **Fix:** What the receipts have allocated beyond the paid amounts is unapplied. If the totals differ, so is all of a receipt that no paid
  amount explains, if it equals an open invoice that the file lacks, or precedes the invoices whose paid amounts are left.
- **Tried:** Making every unexplained receipt unapplied held twice the part that one had paid of a listed invoice. That was undone.
- **No fix:** Without those signs, a later receipt that has paid a listed invoice leaves a file that equals one in which the listed
  receipt has paid it. That is the ordinary case. The next period's file has the later receipt, which is then held.
- **Test:** `holds_an_allocated_receipt_whose_invoice_the_file_lacks`,
  `holds_an_allocated_receipt_beside_an_invoice_that_a_later_receipt_has_paid`,
  `holds_a_receipt_once_that_has_paid_a_listed_and_an_unlisted_invoice`,
  `posts_a_first_audit_trail_whose_receipt_has_paid_an_earlier_invoice`.
  `holds_an_allocated_receipt_beside_an_equal_invoice_that_a_later_receipt_has_paid` is expected to fail.
- **Cost:** Such a receipt holds owed debt if the node lacks its payment, and its invoice was never posted or was posted net of it.
