# An import's hold outlived the payments that it stood for

**Status:** fixed.

**Found by:** the second independent test of payments and imports (a model).

**Symptom:** An import held 600 of 900. After payments of 300 and 300 the node agreed with the file, but 300 stayed held.

**Cause:** The first payment equals the part that is not held, so it counted as other money. The ledger lowered the hold by the
second, which therefore left the list of credits, and the first was alone again.

**Fix:** The exception ends once all named credits add up to the original amount of the hold, unless the first is dated after the
hold: the file cannot have had that one. Dropping the exception as soon as a second credit exists was rejected, because 300 and
500 would then end a hold of 700.

**Test:** `ends_a_hold_whose_amount_the_payments_add_up_to`, which failed before, and
`keeps_a_hold_whose_amount_includes_a_credit_that_is_dated_after_the_import`.

**Cost:** One more read of the ledger when the sum is equal; not measured. An undated payment is taken for the hold's money then,
as one of any other amount is.
