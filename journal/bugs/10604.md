# 10604: No set-off is booked on an archived contact

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Its invoices were imported and set off, and each booking failed.
- **Cause:** The booking searched `GET Contacts`, which omits them.
- **Fix:** The contact comes from the matched documents, and the list has `includeArchived=true`. It is not verified that the live service accepts such a payment.
- **Cost:** Not measured.
- **Test:** `review/xero_archived_contact`, `test_allocates_to_a_late_bill_`.
