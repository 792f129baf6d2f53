# 349: An unallocated set-off notice was posted, or hid a payment

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** A list of open items without types had the notice as a negative row, which was posted as a credit note. With the
  type of a payment, the same set-off also explained an invoice's reduction by a real payment.
- **Cause:** Only payments were compared with the notices' numbers, and then forgotten.
- **Fix:** Every row is. From the day of an unapplied notice on, no set-off explains a reduction.
- **Test:** `neither_posts_an_unapplied_notice_nor_takes_a_payment_for_it`.
- **Cost:** Later notices that are allocated are held while an earlier one is not.
