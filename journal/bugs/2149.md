# 2149: A restore takes a second hold of one credit for a lost credit

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is the cost of the fix of [662](662.md), and errs toward a hold.
- **Found by:** seeds 901431, 901554, 902143 and 903708 of the [model test](../payment-model.md), written by a model.
- **Symptom:** After a restore, all statements are imported again and all transfers are decided. Owed debt stays held until the owner releases
  that hold. An import with `--release` does not end it.
- **Cause:** What the holds of transfers have beyond the open credits is stored as a surplus, which only a further credit or a release ends.
  One credit leaves such a surplus in three cases:
  - A review has moved its hold after the backup. The release is in the log but not in the store, so it may stand for a lost decision.
  - The disk is lost between a new hold and the release of the one that it replaces (901554).
  - After a first restore, the hold of a lost credit overlaps that of an import, so another invoice gets a second one. A second restore
    precedes the import of its statement, and adds up both (902143, 903708).

  Seed 901431 is one of the first two, by the timing of a review.

  The eleventh independent test of the core, by a model, found a fourth case: a credit that the backup has is dismissed or recorded between
  the restore and the catch-up. Its hold is still in the log, and no open credit explains it.
- **Fix:** Not tried. In the first two cases, a credit that the backup lacks leaves the same holds, and 662 released its debt. The third
  needs a note in the log of what a hold for lost credits stands for. The fourth needs a record of the credits that were open at the restore.
- **Test:** `ends_the_hold_of_a_credit_whose_hold_has_moved_after_the_backup`, `ends_the_hold_of_a_lost_credit_after_a_second_restore` and
  `ends_the_hold_of_a_credit_that_is_dismissed_before_the_catch_up`, expected to fail.
- **Cost:** None.
