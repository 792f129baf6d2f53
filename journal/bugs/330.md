# One deduction absorbed a payment and a credit note

**Status:** fixed.

**Found by:** the independent test of the fixes of payments and imports, by a model.

**Symptom:** A bank row of 500 and a credit note of 500 were both `already_saved` for one deduction of 500, and 500 that nobody
owed was set off.

**Cause:** Only `transfers.sqlite` knew that a row had claimed the deduction, and the import does not read it.

**Fix:** A row or a typed duplicate that claims a deduction adds a note to the log. A credit note is included only in what those
leave, also with `--release`, and is otherwise held.

**Test:** `takes_no_credit_note_for_a_deduction_that_a_payment_has_claimed`, and the reproduction `deduction_counts_twice`.

**Cost:** One entry for each such payment.
