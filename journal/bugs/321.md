# The return of a credit that was recorded at another firm was skipped

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** The debt stayed paid.
- **Cause:** The debit went to the payer's trustline.
- **Fix:** It follows the moved credit.
- **Test:** In `tests/node/transfers`: `returns::return_follows_its_credit_to_the_firm_at_which_it_was_recorded`, which failed
  with 0.3.0.
- **Cost:** None.
