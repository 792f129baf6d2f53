# 12802: One receipt in petty cash stops all clearing for 100 days

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** The connector's posted day stays before that receipt. Release 0.5.0 does not have it.
- **Cause:** `find_last_days` counts an account that has never had a reconciled entry.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/payrun/one_cash_receipt_stops_all_clearing.py` is expected to fail.
