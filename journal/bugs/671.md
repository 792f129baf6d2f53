# 671: A payment before the catch-up ends the hold of a credit that a restored store lacks

- **Status:** open. It is what remains of bug 666.
- **Found by:** the review of the fix of bug 666 (a model).
- **Symptom:** The backup lacks an open credit of 450. While the peer is away, the owner confirms a payment of other money for the invoice that this holds.
  After the catch-up nothing is held for the credit, until its statement is imported again.
- **Cause:** The queued payment is saved at the catch-up, so the first review finds no hold of an unknown transfer.
- **Fix:** Not tried. The review would need the holds as they were at the catch-up, which the books do not keep.
- **Test:** `transfers::restores::lost_credit_stays_held_when_a_payment_before_the_catch_up_pays_its_invoice`, expected to fail.
- **Cost:** None.
