# 234: One Sage receipt in two reports is held twice

- **Status:** open.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** One report has the column `No`, and the other lacks it. The fix of 227 caused this; that bug set off paid debt, so its fix
  stays.
- **Cause:** `parse_csv` appends the transaction number to the number that identifies a receipt.
- **Fix:** Not tried.
- **Test:** `holds_a_sage_receipt_once_in_reports_with_and_without_its_transaction_number` is expected to fail.
- **Cost:** None.
