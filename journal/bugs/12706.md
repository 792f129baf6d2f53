# 12706: A run omits a whole bill after a correctly booked payment

- **Status:** open. The bill is paid after the next export, and bills that are not due prevent the delay.
- **Found by:** a tester, which is a model.
- **Symptom:** With `books`, an announcement of 500.00 keeps a due bill of 2,000.00 out of runs until a later export. Release 0.5.0 does not have it.
- **Cause:** `HoldTotals` counts the announcement as excess until its fifth day is posted, and `omits_whole_bills` widens that to the whole bill.
- **Not fixed:** Undoing the rule would pay a reissued bill twice ([10401](10401.md)), and an export does not show whether a bill was paid or reissued. Paying 1,500.00 would leave the other 500.00 announced until the owner releases them, because with `books` only the debtor's payables end an announcement of a part ([7654](7654.md)). That is worse than the delay. A fix needs a run that releases such an announcement without cancelling its payment.
- **Test:** `checks/finds/payrun/run_omits_whole_bill_after_a_booked_payment.py` is expected to fail.
