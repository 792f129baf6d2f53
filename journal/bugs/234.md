# 234: One Sage receipt in two reports was held twice

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** One report had the column `No`, and the other lacked it. The fix of 227 caused this.
- **Cause:** The transaction's number was part of the receipt's identity.
- **Fix:** The identity is the date, the amount, the reference and an ordinal. A note gives each transaction its ordinal.
- **Test:** `holds_a_sage_receipt_once_in_reports_with_and_without_its_transaction_number`, which was expected to fail before, and
  `matches_the_equal_sage_receipts_of_reports_with_and_without_transaction_numbers`.
- **Cost:** One more entry for each receipt with a transaction number.
