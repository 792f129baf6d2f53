# 11201: A repeated approval frees a paid invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The repeat clears the bound of the debtor's debit.
- **Cause:** Each request got a new number.
- **Fix:** The invoice and `amount` identify an approval, so a second one needs `--amount`.
- **Cost:** Not measured.
- **Test:** `checks/finds/clients/repeated_approval_frees_paid_invoice.py`.
