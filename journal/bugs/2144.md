# 2144: A payment without invoices hid a receipt that it did not record

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below.
- **Found by:** the model test of payments and imports, written by a model (seed 801868).
- **Symptom:** The node has a payment of 1,000 that names no invoice. A day book has a receipt of 200, and nothing is held. The next
  day book has the receipt of 1,000, so 200 of paid debt stay clearable.
- **Cause:** The missing receipts were compared with the sum of the node's free credit. A day book lacks the receipts of other periods.
- **Fix:** A payment with a value date counts only if the missing receipts within 10 days of it add up to at least nine tenths of it
  (`list_unrelated_payments`). Files with open amounts still compare the sums.
- **Test:** `holds_a_receipt_beside_a_larger_payment_without_invoices`, `holds_a_receipt_unless_a_payment_without_invoices_may_be_its_money`.
- **Cost:** If one payment without invoices records receipts of several day books, or one of over 10 days away, they are held until
  an import with `--release`.
- **Open:** A payment has neither a date nor invoices. It hides a day book's smaller receipt of other money, so paid debt is clearable. No fix was
  tried. Such a payment may record receipts of any period. Expected to fail: `holds_a_receipt_beside_a_larger_payment_without_a_date_or_invoices`.
