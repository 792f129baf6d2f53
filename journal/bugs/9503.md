# 9503: A receipt that quotes a set-off counts as its booking

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The connector found 1,000 for a line of 300 and stopped, so the paid 700 stayed clearable.
- **Cause:** Only the reference was read, on any account.
- **Fix:** In Xero, a record off the clearing account is a transfer if that account has the same line, or if it is reconciled on an account with other receipts. A filter by the account alone would book old set-offs again after a change of it. In Tryton, no line of a cash or statement journal is a set-off.
- **Cost:** Not measured.
- **Test:** `test_imports_a_receipt_that_quotes_a_set_off`, `test_imports_an_overpayment_that_quotes_a_set_off`, `test_follows_a_second_bank_account_`.
