# 662: A restored node released a hold that a later credit needed

- **Status:** fixed.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** A backup had an open credit of 450. A later credit of 600 named its invoice, and 1,050 was held. The restored node released
  300, and 2,050 was set off of a true debt of 1,750.
- **Cause:** The later credit takes over the hold of that invoice, and the displaced one gets a second hold under its own id. So the name of a hold
  does not tell whether a store knows its credit, as the fix of bug 210 assumed. A later credit of 400 has no hold of its own at all.
- **Fix:** When a restored trustline has caught up, what its holds have beyond the open credits is stored as a *surplus*, and is held
  like the credits of bug 666. It ends with the import of an open credit that had a hold in the log, or that names an invoice and is not dated after the restore, or with the owner's release.
  The holds of the current run do not count: with them, model seeds such as 800022 kept a hold for good.
  A known credit explains no hold if the log has a release of one of its holds that the store lacks, because it may have been decided after the backup.
  Otherwise the repeated decision released too much. To subtract only the released amounts failed: a part of them is named after the later credit.
  To release nothing beside an unknown hold was rejected: it misses the credit of 400, and keeps the holds of dismissed credits.
- **Test:** `transfers::restores::restore_keeps_the_holds_of_a_later_credit_that_has_displaced_a_known_one`, `repeated_decision_keeps_the_holds_of_a_later_credit` and
  `restore_keeps_the_hold_of_a_later_credit_after_the_known_one_is_dismissed_again`, which failed before.
- **Cost:** A hold whose release was lost with the disk, or that a peer before 0.4.0 keeps from shrinking, now waits for the owner.
  So does the amount of a known credit that is still open, if a review has released one of its holds after the backup. That is [bug 2149](2149.md).
