# 12706: A run omits a whole bill after a correctly booked payment

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** With `books`, an announcement of 500.00 keeps a due bill of 2,000.00 out of runs until a later export. Release 0.5.0 does not have it.
- **Cause:** `HoldTotals` counts the announcement as excess until its fifth day is posted, and `omits_whole_bills` widens that to the whole bill.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/payrun/run_omits_whole_bill_after_a_booked_payment.py` is expected to fail.
