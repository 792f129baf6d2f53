# 9301: A late request books a line twice in Xero

- **Status:** open only for a notice of which an earlier request has created some, but not all, overpayments.
- **Found by:** a second reading (by a model), reproduced against the fake.
- **Symptom:** A set-off pays a bill that Xero lacks, so the connector sends an overpayment, and gets HTTP 504. The owner enters the bill and runs the connector, which now sends a payment. Xero executes both. The next reading finds 600 for a line of 300, and the connector stops. The trustline's balance stays right.
- **Cause:** The idempotency key had the resource, so that one notice can take a request for `Payments` and one for `BankTransactions`. A line that changes its resource between two runs got a new key. It takes a run within the minutes in which the first request is outstanding, so a manual run or a restart.
- **Fix:** The key has the notice's number, and whether the other resource has a record of that reference. So the first request has one key for both resources, and the second is not delayed. This assumes that Xero refuses a key at another URL, as a third party's summary of its guide says and the fake does.
- **Still open:** After some overpayments, a late request for the others has the first key, and a payment of the same line has the second.
- **Options that were not built:** One key for each notice delays its second request by 6 minutes. A key with the number of unbooked lines no longer covers a request that has created only some records. A key for each line takes one of the 5,000 daily calls for each.
- **Test:** `test_books_once_although_a_bill_precedes_its_late_overpayment` is expected to fail with `is_partly_booked`.
