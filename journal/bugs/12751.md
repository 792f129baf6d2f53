# 12751: A run ignores a transfer that copies the text of an open announcement

- **Status:** fixed.
- **Found by:** a review of the code, by a model.
- **Symptom:** A second transfer with the reference of the first was not deducted. Found by reading, with [10424](10424.md).
- **Cause:** Any report with that reference counted as the announced money.
- **Fix:** It does so only if it has the announced amount or names no other invoice. An own debit must also exceed that amount.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`.
