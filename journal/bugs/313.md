# A refunded credit note was deducted again

**Status:** fixed.

**Found by:** reports (a model).

**Symptom:** A lift refunded a credit note of 100. The program applied it to the next invoice, which was posted less that 100.

**Cause:** `locate_credit` looked only at open and applied credit.

**Fix:** Credit that a lift has refunded counts as the node's until the lift is exported, for up to 90 days.

**Test:** `counts_a_credit_note_once_that_an_unexported_set_off_has_refunded`. It failed before the fix.

**Cost:** Until the export, a new partly paid invoice of that customer is `unclear` unless its reduction equals the credit.
