# A transfer that reopened held nothing

- **Status:** fixed.
- **Found by:** The independent test of the clients and the review of the code (models).
- **Symptom:** After a kill or a withdrawal lost its payment, the transfer was listed again and its invoice was set off.
- **Cause:** The release was issued together with the payment, and was later taken for the owner's.
- **Fix:** No hold is released while a payment, a credit note or a transfer's hold is unsaved, or before the catch-up. The node
  records its own releases. The retry of a hidden payment issues the stored one again.
- **Test:** In `tests/node/transfers`: `holds::transfer_keeps_its_hold_until_its_payment_is_saved`, which failed with 0.3.0.
- **Cost:** The release takes a second round trip before the answer.
