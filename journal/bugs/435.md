# 435: A foreign account was booked in this firm's currency

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** A title such as `Balance in USD: 5000.00 (EUR equivalent 4600.00)` gave no currency.
- **Cause:** The fix of 432 dropped the whole title.
- **Fix:** That fix is undone.
- **Test:** `takes_the_currency_of_a_title_beside_a_name_or_a_converted_balance`.
- **Cost:** 432 is open again.
