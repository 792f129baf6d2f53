# A fraction of a yen is saved

**Status:** fixed

**Found by:** core (a model)

**Symptom:** 100.50 JPY was saved if it was issued before the trustline opened.

**Cause:** The decimals were checked at the submission, when the log had no currency.

**Fix:** They are checked again when the invoice is sent, against the currency of either side.

**Test:** node `answers::invoice_with_a_fraction_of_a_yen_is_refused_although_it_precedes_the_opening`. It failed before the fix.

**Cost:** A follower's first invoices wait for the answer to its opening.
