# 2188: Another credit of the same day and amount releases a hold of release 0.2.0

- **Status:** fixed. It is a regression of the fix of [667](667.md).
- **Found by:** the eleventh independent test of the core, by a model.
- **Symptom:** Release 0.2.0 has booked one credit of 500 and held another one of that day. After the upgrade, the statement of the booked one
  releases the hold, and paid debt is set off.
- **Cause:** `release_legacy_holds` counted every credit with the date and the amount in the hold's number.
- **Fix:** That function is removed, so 667 is open again. It only holds too much.
- **Test:** `booked_credit_releases_no_hold_that_release_0_2_0_has_issued_for_an_equal_one`, which failed before.
- **Cost:** The owner releases such a hold.
