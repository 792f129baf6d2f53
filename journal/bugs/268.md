# 268: One payment without invoices covers two receipts

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201021).
- **Symptom:** A day book has receipts of 200 and 1,000. The node has the 200 as a payment that names no invoice, and holds 800
  instead of 1,000.
- **Cause:** `locate_credit` in `books/src/import/compare/credits.rs` listed a payment only for a file with open amounts. So
  `used_amount` was zero for a day book, and the payment counted again as `unmatched`.
- **Fix:** `used_amount` also has the payments on invoices that a file lists without open amounts.
- **Test:** `holds_a_receipt_in_full_beside_one_that_an_unnamed_payment_records`, which failed before.
- **Cost:** None.
