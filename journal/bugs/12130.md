# 12130: A debit to a supplier's account holder is skipped if its invoice number has no letters

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run paid the 1,000.00 again.
- **Cause:** The classifier knew no holders.
- **Fix:** The approved and the stated holder are approximate names of their peer, so a clear number confirms them.
- **Cost:** Not measured.
- **Test:** `takes_a_new_name_or_an_account_holder_only_with_a_number`, and checks/finds/payrun/debit_to_account_holder_is_skipped.py.
