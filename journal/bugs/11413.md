# 11413: One bank account's receipt attests all accounts

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Debt that was paid into a second account, which is booked later, was clearable.
- **Cause:** The evidence was the last receipt on any account.
- **Fix:** It is the earliest of the accounts with a customer's receipt in 100 days.
- **Cost:** An account with rare entries pauses clearing until its period is closed. Xero's runs read the bank entries of 100 days. Not measured.
- **Test:** `test_attests_the_earliest_day_of_all_bank_accounts`, `test_follows_a_second_bank_account_`.
