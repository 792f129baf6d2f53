# 12811: With yearly numbers, a set-off is booked on last year's invoice

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** The wrong invoice is paid in the books, and each later run of the connector fails. Release 0.5.0 books an overpayment instead.
- **Cause:** `Matches` keys rows by the number without its year, and prefers the oldest that has had a set-off.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/payrun/set_off_is_booked_on_last_years_invoice.py` is expected to fail.
