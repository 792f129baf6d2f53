# Two day books shared one hold

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** Receipts of 400 and 300 in successive day books held 400.

**Cause:** A list of transactions was compared like a list of balances.

**Fix:** A note records each receipt for which an import has held debt. A new one adds to the earlier holds.

**Test:** `adds_the_receipts_of_successive_day_books`.

**Cost:** One entry for each such receipt. See [227](227.md) for equal receipts, and [229](229.md) for those that release 0.3.0
has held.
