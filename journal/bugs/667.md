# 667: An unmatched credit that release 0.2.0 had held was held twice, and stayed held

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It errs toward a hold, which the owner can release.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** After the upgrade, the repeated statement held another 500 for the same credit. Its payment paid those other invoices, and the first 500 stayed held.
- **Cause:** The hold `bank DATE AMOUNT #N` of that release counted as the owner's dispute.
- **Fix:** Tried and undone. Releasing such holds once the store has as many credits with that date and amount caused [2188](2188.md).
  The number of the hold does not identify its credit.
- **Test:** `transfers::restores::transfer_replaces_the_hold_that_release_0_2_0_has_issued_for_its_credit`, expected to fail.
- **Cost:** None.
