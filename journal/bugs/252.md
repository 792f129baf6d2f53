# 252: A corrected receipt counted twice

- **Status:** fixed for files with transaction numbers. It was a regression of [238](238.md).
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** After its reference was corrected in Sage, a recorded receipt was held, also with `--release`.
- **Cause:** Its old identity had claimed the payment.
- **Fix:** A receipt with the transaction number and the amount of a recorded or held one, within 45 days, takes that identity.
- **Test:** `recognizes_a_corrected_receipt_by_its_transaction_number`.
- **Cost:** Without transaction numbers a corrected receipt cannot be told from a second one, and is held.
