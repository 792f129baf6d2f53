# A day in a text named an announcement or a payment

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** `INV-1042 of 5 Jan` confirmed announcement `5`, or counted as payment `5`.
- **Cause:** Every word of the text was a candidate number.
- **Fix:** A count, a day or a year names one only as a whole cell. A row that names an announcement and other invoices than
  that is open.
- **Test:** In `tests/node/transfers`: `doubts::day_in_a_text_names_no_announcement_and_no_payment`, which failed with 0.3.0.
- **Cost:** None.
