# 675: A kill before the first review loses a credit whose hold a queued payment has ended

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is what remains of bug 671.
- **Found by:** the review of the fix of bug 671 (a model).
- **Symptom:** The backup lacks an open credit of 450, and a payment of other money for the held invoice is confirmed before the catch-up. The node is killed
  after that payment is saved and before the first review. Nothing is held for the credit, until its statement is imported again.
- **Cause:** The length of the log at the catch-up is only in memory, so the next run takes the payment for one that preceded the restore.
- **Fix:** Not tried. That length would have to be stored before the outbox is sent. To count every hold that a credit has ever ended would also hold each
  credit that was recorded after the backup.
- **Test:** `transfers::restores::lost_credit_stays_held_when_a_kill_precedes_the_first_review_of_a_queued_payment`, expected to fail.
- **Cost:** None.
