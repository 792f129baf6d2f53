# 3211: The receipt of a partly refunded credit is held and booked again

- **Status:** fixed.
- **Found by:** an independent test of 182bec2 by a model.
- **Symptom:** Of a credit of 600, 100 is refunded. After `returned`, a payment records the other 500. The day book's receipt of
  600 is then held, and its printed command books it a second time.
- **Cause:** Since the fix of 3205 the log has only the payment of 500, and receipts match payments by their amount.
- **Fix:** The note `refunded` gives the payment the refunded amount. Receipts are compared with the sum first, and then with the
  payment alone. To book 600 and restore 100 would also match, but `returned` would then record a payment that the owner has not
  confirmed.
- **Test:** `receipt_of_a_partly_refunded_credit_is_recorded_by_the_payment_of_its_rest`, which failed before.
- **Cost:** One note for each such credit, which shows the peer the refunded amount. Earlier releases ignore it.
