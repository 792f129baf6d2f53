# 233: A dated receipt that 0.3.0 held is held again after a payment

- **Status:** open.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** 0.3.0 held receipts of 400 and 300. The first is booked after the upgrade, and the day book is imported again. 600 is held
  for 300.
- **Cause:** By reading: `find_covered_amount` does not recognize the earlier hold once a payment has lowered it.
- **Fix:** Not tried.
- **Test:** `holds_no_receipt_again_after_a_payment_has_lowered_the_hold_of_an_earlier_release` is expected to fail.
- **Cost:** None.
