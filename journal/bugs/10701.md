# 10701: A FatturaPA credit with a payment of 0.00 is skipped

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The credited debt was set off.
- **Cause:** The sum of the payments was taken as its amount.
- **Fix:** Such a credit has its total.
- **Cost:** None.
- **Test:** `outside/fatturapa_credit_without_payment` in checks/finds.
