# 338: A small part of an announced payment was booked twice

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** After a payment of 90 without invoices, the confirmation of 1,000 was saved without a question.
- **Cause:** The tolerance of 10% in the fix of 335.
- **Fix:** That fix is undone.
- **Test:** `small_payment_without_invoices_may_be_a_part_of_an_announcement`.
- **Cost:** The question of 335 is back.
