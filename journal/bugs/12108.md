# 12108: A set-off is booked on another contact than its bill

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With one contact by name and one by code, the bill's line became an overpayment of the other.
- **Cause:** The booking dropped the matches by name once one had the code.
- **Fix:** [One matching](../connector-matching.md).
- **Cost:** Not measured.
- **Test:** `payrun/xero_books_set_off_on_other_contact`.
