# A deleted Sage invoice was posted

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** The details `Deleted SI` did not stop the row.

**Cause:** `deleted` was no settlement phrase. Adding it was not enough: `SI` was read as the French condition, which cancels a
phrase.

**Fix:** The phrases have more words for a cancellation, and a type at the end of a sentence is no qualifier.

**Test:** `stops_an_invoice_whose_text_says_that_it_is_deleted`; the reproduction `sage_deleted_invoice`.
Each named test fails on the commit before the fix.

**Cost:** A description with such a word stops its row.
