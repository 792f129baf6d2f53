# A deducted row confirmed an announcement of its day

- **Status:** fixed.
- **Found by:** the model test of payments and imports.
- **Symptom:** An announcement had 300 left of an invoice. The row of that invoice's prepayment of 300, which had the same date,
  was booked as the announced money.
- **Cause:** A common invoice and amount counted as the proof that a row was announced after the import.
- **Fix:** The row must name the announcement, or have its whole amount and a later date.
- **Test:** `confirms_no_announcement_by_a_deducted_row_that_precedes_it`.
- **Cost:** A question for such a row within 5 days of the import.
