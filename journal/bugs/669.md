# 669: A second receipt shares the hold that release 0.3.0 has issued for an equal one

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is the cost of the fix of bug 229.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** 0.3.0 holds a receipt of 400. The first day book after the upgrade lacks it, but has another of 400 that is not dated after that
  hold. It is not held, and 2,400 is set off of a true 2,000.
- **Cause:** The old hold has no reference of its receipt.
- **Fix:** No rule on these inputs can be right in both histories: the file's receipt is (1) the held one or (2) a second one. To hold it always is bug 229, for every
  firm that repeats its day book. Importing the old day book first, or one that has both, holds both.
- **Test:** `holds_a_second_receipt_that_equals_one_that_an_earlier_release_has_held`, expected to fail.
- **Cost:** None.
