# A row was booked again after its invoice number was reused

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** The CSV row paid `R-001`, and its camt view `R-001 (2027)`.
- **Cause:** Different resolved invoices ended the comparison.
- **Fix:** Invoices are compared by number key, and an equal reference or balance overrules them.
- **Test:** In `tests/node/transfers`: `doubts::row_in_a_second_format_is_known_after_its_invoice_number_was_reused`, which
  failed with 0.3.0.
- **Cost:** None.
