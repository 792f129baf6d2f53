# 10511: A refunded overpayment is set off

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The credit stays clearable beside the return.
- **Cause:** As in [10804](10804.md).
- **Fix:** The return takes the credit.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/refunded_credit_is_set_off.py`, `refund_takes_the_credit_also_on_a_closed_trustline`.
