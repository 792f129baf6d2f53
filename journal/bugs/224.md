# A false hold after an excess payment

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** The excess of one payment paid part of the next invoice, and a correct file then held 150 of that.

**Cause:** That of [216](216.md).

**Fix:** That of 216.

**Test:** `holds_nothing_after_a_payment_that_exceeds_a_partly_set_off_invoice`.

**Cost:** Not measured.
