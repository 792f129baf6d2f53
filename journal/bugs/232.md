# 232: The hold of an unclear credit note outlives it

- **Status:** open.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** The credit note is posted by the remedy of its refusal, and its amount stays held. The fix of 431 caused this.
- **Cause:** `spread_unclear_credit` holds a named invoice, and `list_named_credits` counts only credits that name it.
- **Fix:** Not tried. The note of 231 would end the hold.
- **Test:** `ends_the_hold_of_an_unclear_credit_note_once_that_is_posted` is expected to fail.
- **Cost:** None.
