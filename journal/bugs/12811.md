# 12811: With yearly numbers, a set-off is booked on last year's invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The wrong invoice is paid in the books, and each later run of the connector fails. Release 0.5.0 books an overpayment instead.
- **Cause:** `Matches` keys rows by the number without its year, and prefers the oldest that has had a set-off.
- **Fix:** A booked line has the number on the trustline, such as `1 (2027)`, and matches only that document. A line that 0.5.0 has booked without the year still counts ([13917](13917.md)). Files of set-offs keep the original number.
- **Cost:** The reference in the books shows the year.
- **Test:** `test_books_on_the_invoice_of_the_right_year`, and `checks/finds/payrun/set_off_is_booked_on_last_years_invoice.py`.
