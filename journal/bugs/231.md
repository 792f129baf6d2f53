# 231: Unclear credit notes in two files share one hold

- **Status:** open.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** Credit notes of 100 and 150 that name no invoice are refused in two files. 150 is held instead of 250, and the rest is set
  off. With no open invoice, nothing is held for a later one. 0.3.0 posted both.
- **Cause:** `hold_doubtful_credit` takes the maximum, and no note records each credit note.
- **Fix:** Not tried. A note for each, as receipts have (227).
- **Test:** `adds_the_holds_of_unclear_credit_notes_in_two_files` is expected to fail.
- **Cost:** None.
