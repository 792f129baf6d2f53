# 2143: A later credit note of the held amount ended the hold of other money

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seed 806993).
- **Symptom:** An export shows 600 of 1,200 as paid, which is held. A credit note for the other 600 is dated 6 days after that import.
  It ends the hold, and 600 can be set off although nothing is owed.
- **Cause:** [237](237.md) exempted a credit note of exactly the held amount, which might have been issued for the hold.
- **Fix:** The exemption is gone. The command that an import prints and the page's button issue a credit note without a date, which
  still ends the hold.
- **Test:** `keeps_a_hold_beside_an_equal_credit_note_that_a_file_dates_later`.
- **Cost:** A credit note that is issued for a hold, and dated over 5 days after the import, needs an import with `--release`.
