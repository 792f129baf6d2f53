# 232: The hold of an unclear credit note outlived it

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** The credit note was posted by the remedy of its refusal, and its amount stayed held. The fix of 431 caused this.
- **Cause:** The hold belonged to an invoice, and only credits that named that invoice lowered it.
- **Fix:** That of [231](231.md): the hold belongs to the credit note's number.
- **Test:** `ends_the_hold_of_an_unclear_credit_note_once_that_is_posted`, which was expected to fail before.
- **Cost:** A hold that the development version 36c208b saved has no note, and needs `--release`.
