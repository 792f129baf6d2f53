# A paid flag was an amount

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** With `Paid` 1.0 or -1, a paid invoice of 1,000 was posted as 999.

**Cause:** Only `1` and `0` were flags.

**Fix:** `1.0` and `-1` are flags too. A paid, credited or open column without a word for an amount needs confirmation if it has
only whole values up to 2 that are under 5% of their totals, as `1.00` or a status code is.

**Test:** `takes_no_flag_for_an_amount`; the reproduction `paid_flag_read_as_amount`.
Each named test fails on the commit before the fix.

**Cost:** None known.
