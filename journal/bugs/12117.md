# 12117: A set-off is booked on a peer's former name

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Both lines became overpayments of the old contact.
- **Cause:** The booking used the first name, and the import the current one.
- **Fix:** [One matching](../connector-matching.md).
- **Cost:** Not measured.
- **Test:** `payrun/xero_books_set_off_on_former_name`.
