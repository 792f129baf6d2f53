# 671: A payment before the catch-up ends the hold of a credit that a restored store lacks

- **Status:** fixed. A kill between the catch-up and the first review is bug 675.
- **Found by:** the review of the fix of bug 666 (a model).
- **Symptom:** The backup lacks an open credit of 450. While the peer is away, the owner confirms a payment of other money for the invoice that this holds.
  After the catch-up nothing is held for the credit, until its statement is imported again.
- **Cause:** The queued payment is saved at the catch-up, so the first review finds no hold of an unknown transfer.
- **Fix:** The books keep what each credit has ended of each hold. After a restore, the review adds the parts that ended after the catch-up to the saved holds.
  A request before the catch-up that finds a hold of an unknown transfer stores an empty record, which has the same effect for a lost `transfers.sqlite`.
  To refuse such a payment was rejected: a credit note ends the hold too, and the owner could record nothing while the peer is away.
- **Test:** In `transfers::restores`: `lost_credit_stays_held_when_a_payment_before_the_catch_up_pays_its_invoice` and
  `lost_credit_stays_held_after_any_credit_before_the_catch_up`, which failed before.
  `known_credit_is_not_lost_when_a_payment_before_the_catch_up_ends_its_hold` guards the ordinary case.
- **Cost:** If that payment is the lost credit itself, its amount stays held until its statement is imported again or the owner releases it, as after the catch-up.
