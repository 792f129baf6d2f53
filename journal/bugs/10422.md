# 10422: The second overpayment of a two-way trustline is not notified

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The webhook got only one of two items.
- **Cause:** The key lacked the account.
- **Fix:** The key has it. A growing overpayment, increase or number of open transfers is reported again.
- **Cost:** Open items of the payables are reported once more after the upgrade.
- **Test:** checks/finds/payrun/second_overpayment_is_not_notified.py.
