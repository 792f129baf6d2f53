# A receipt that release 0.3.0 had held was held again

**Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. An undated receipt is still held twice, and so are receipts that the earlier hold only partly covers.

**Found by:** the second independent test of payments and imports (a model).

**Symptom:** After the upgrade, a repeated day book held 800 for a receipt of 400. Booking the receipt left 400 of unpaid debt
held.

**Cause:** Release 0.3.0 wrote no notes, so each of its receipts looked new.

**Fix:** If the oldest hold has that release's reason, the held amount less all noted receipts is compared with the receipts that
are dated no later than that hold. One of exactly that amount, or the oldest ones with that sum, are noted and not held again.
Letting the old hold cover any receipt that fits into it was rejected: that is bug 222 again. Nothing tells an undated receipt
from a new one, so it is held; `--release` ends the excess. The two histories: release 0.3.0 holds 400, and the day book that is imported
after the upgrade has an undated receipt of 400 that is (1) the same one or (2) a second one. The hold's number has no reference of the
receipt. The last case of the passing test is history 2, and has the inputs of the test that is expected to fail. Holding is the safe choice.

**Test:** `holds_no_receipt_again_that_an_earlier_release_has_held`, which failed before. Expected to fail:
`holds_no_undated_receipt_again_that_an_earlier_release_has_held`.

**Cost:** Another receipt of exactly the held amount that is dated no later than the hold, but is first imported after the
upgrade, shares that hold, as it did in 0.3.0.
