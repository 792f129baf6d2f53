# 297: The commands of one import added up to twice its receipt

- **Status:** fixed. One of its two forms was a regression of [266](266.md).
- **Found by:** the seventh independent test of payments and imports, by a model.
- **Symptom:** A receipt of 500 is held beside a dispute, an announcement or an export's difference of 500. The import prints
  payments of 1,000, and all are saved.
- **Cause:** Each held row suggested a document of its own amount, although the holds of one receipt may exceed it.
- **Fix:** `compare/settlements.rs` compares the rows of a trustline with the money of the files and the noted receipts. A row that
  does not fit has the remedy `release`, and so no command and no button.
- **Test:** `suggests_one_payment_for_a_receipt_that_is_held_twice`, `suggests_payments_for_all_parts_of_all_receipts`.
- **Cost:** A row that fits only in part has no command either.
