# 12707: A deposit refuses the announcement of an open bill

- **Status:** fixed in ledger version 11.
- **Found by:** a tester, which is a model.
- **Symptom:** With `books` and an unapplied deposit of 2,000.00, an open bill of 500.00 cannot be announced. Release 0.5.0 does not have it.
- **Cause:** `sum_paid_parts` deducts the account's credit with `books` too.
- **Fix:** With `books` the ledger deducts no credit from an announcement. Runs still do.
- **Cost:** An announcement by hand can overpay such an account, as in 0.5.0.
- **Test:** `credit_in_the_books_refuses_no_announcement`, and `checks/finds/payrun/deposit_refuses_the_announcement_of_an_open_bill.py`.
