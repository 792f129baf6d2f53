# 667: An unmatched credit that release 0.2.0 had held was held twice, and stayed held

- **Status:** fixed.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** After the upgrade, the repeated statement held another 500 for the same credit. Its payment paid those other invoices, and the first 500 stayed held.
- **Cause:** The hold `bank DATE AMOUNT #N` of that release counted as the owner's dispute.
- **Fix:** A review releases such holds once the store has as many credits with that date and amount, and their own holds are saved.
  With a peer before 0.4.0, holds cannot overlap, so that waits for the decision.
- **Test:** `transfers::restores::transfer_replaces_the_hold_that_release_0_2_0_has_issued_for_its_credit`, which failed before.
- **Cost:** A credit that names no invoice may then hold other invoices than before the upgrade.
