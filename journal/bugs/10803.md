# 10803: A payment that a limit refuses is set off again

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** Money that has arrived is refused, so its invoice stays clearable.
- **Cause:** Limits applied to payments and credit notes.
- **Fix:** Their excess goes to `over_limit`. The service asks about an amount that no invoice or announcement explains.
- **Cost:** Not measured.
- **Test:** `checks/finds/user/refused_payment_is_set_off_again.py`, `credit_beyond_the_limit_is_saved_and_pays_the_next_invoice`.
