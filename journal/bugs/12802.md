# 12802: One receipt in petty cash stops all clearing for 100 days

- **Status:** fixed, except in a Tryton database without journals of statements, where a cash box looks like a bank account.
- **Found by:** a tester, which is a model.
- **Symptom:** The connector's posted day stays before that receipt. Release 0.5.0 does not have it.
- **Cause:** `find_last_days` counts an account that has never had a reconciled entry.
- **Fix:** Beside an account with statements, one without any holds the posted day back for 7 days after its last receipt.
- **Cost:** A second bank account that nobody has reconciled for 100 days counts as a cash box.
- **Test:** `test_waits_a_week_for_an_account_without_statements`, and `checks/finds/payrun/one_cash_receipt_stops_all_clearing.py`.
