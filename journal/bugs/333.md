# An export held the debt that a returned deduction had restored

**Status:** fixed.

**Found by:** the independent test of the fixes of payments and imports, by a model.

**Symptom:** After the deducted 400 of 1,000 was returned, an export with 1,000 open held 400, and suggested a payment that never
came.

**Cause:** The comparison capped the file's open amount at the posted 600, and called a higher one a conflict.

**Fix:** The return notes what it restores of a deduction, and the comparison adds that to the posted amount.

**Test:** `restores_the_debt_if_a_deducted_payment_is_returned`, which failed while only the cap was fixed, and the reproduction
`returned_deduction_is_held`.

**Cost:** One more entry for such a return.
