# 233: A dated receipt that 0.3.0 held was held again after a payment

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** 0.3.0 held receipts of 400 and 300. The first was booked after the upgrade, and the day book was imported again.
  600 was held for 300.
- **Cause:** The payment had replaced the old hold by a smaller one, and `find_legacy_hold_date` looked only at current holds.
- **Fix:** It looks for the old hold in the log.
- **Test:** `holds_no_receipt_again_after_a_payment_has_lowered_the_hold_of_an_earlier_release`, which was expected to fail
  before.
- **Cost:** Not measured.
