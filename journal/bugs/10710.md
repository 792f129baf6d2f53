# 10710: A FatturaPA cash receipt is posted as open

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A run paid it.
- **Cause:** `AltriDatiGestionali` was not read.
- **Fix:** An invoice with `N.DOC.COMM` and no later due date is skipped as a receipt.
- **Cost:** None.
- **Test:** `outside/fatturapa_cash_receipt` in checks/finds.
