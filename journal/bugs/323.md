# A return without a party went to the wrong one of two payers

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** `returned` invoiced the wrong firm.
- **Cause:** It took the latest credit of that amount.
- **Fix:** A number that the two texts share decides. Otherwise it is listed for each firm, and `returned` at one dismisses it
  at the others.
- **Test:** In `tests/node/transfers`: `returns::return_that_fits_two_payers_follows_its_text_or_is_listed_for_both`, which
  failed with 0.3.0.
- **Cost:** None.
