# 12707: A deposit refuses the announcement of an open bill

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** With `books` and an unapplied deposit of 2,000.00, an open bill of 500.00 cannot be announced. Release 0.5.0 does not have it.
- **Cause:** `sum_paid_parts` deducts the account's credit with `books` too.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/payrun/deposit_refuses_the_announcement_of_an_open_bill.py` is expected to fail.
