# 10603: A set-off stays beside a bill with another spelling

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The import took `417` for `INV-0417`, and the booking did not, so the bill stayed payable.
- **Cause:** The booking had narrower rules than the import.
- **Fix:** [One matching](../connector-matching.md).
- **Cost:** Not measured.
- **Test:** `review/xero_bill_spelling`, `test_allocates_to_a_late_bill_`.
