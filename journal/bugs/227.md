# Equal receipts of two day books shared one hold

**Status:** fixed.

**Found by:** the second independent test of payments and imports (a model).

**Symptom:** Receipts R-1 and R-2 of 200, undated or of one day, held 200. The other paid 200 could be set off.

**Cause:** The note of a receipt ([222](222.md)) had its date and amount, but not its number.

**Fix:** The note also has a hash of the number's key, so any length fits. In a Sage file the transaction number counts too,
because receipts share a reference such as `BACS`. No release has written the earlier form of the note.

**Test:** `adds_equal_receipts_with_different_numbers` and `adds_equal_receipts_with_different_sage_transaction_numbers`, which
failed before.

**Cost:** A receipt whose number was changed is held again. Two files whose receipts are equal in date, amount and number still
count as a repeat.
