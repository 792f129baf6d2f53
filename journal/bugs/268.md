# 268: One payment without invoices covers two receipts

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201021).
- **Symptom:** A day book has receipts of 200 and 1,000. The node has the 200 as a payment that names no invoice, and holds 800
  instead of 1,000.
- **Cause:** `locate_credit` in `books/src/import/compare/credits.rs` lists a payment in `credit.payments` only for a file with
  open amounts. So `used_amount` is zero for a day book, and the payment counts again as `unmatched`. This is from reading the
  code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `holds_a_receipt_in_full_beside_one_that_an_unnamed_payment_records`, expected to fail.
- **Cost:** None.
