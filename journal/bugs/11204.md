# 11204: Concurrent reports of one payment in two spellings are both booked

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 148 of 150 pairs of `TX-77` and `tx 77` were booked twice.
- **Cause:** `plan_requests` took the lock of plans only for a transfer.
- **Fix:** It takes it for each payment, credit note and approval.
- **Cost:** A firm's payments are planned one request at a time, and wait for a running import or payment run. Invoices alone do not. Not measured.
- **Test:** checks/finds/clients/concurrent_payment_spellings_are_booked_twice.py.
