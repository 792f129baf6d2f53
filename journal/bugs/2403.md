# 2403: An export without totals posted an invoice in full after its refused credit note

- **Status:** fixed. It was a regression of the first fix of [2402](2402.md).
- **Found by:** the ninth independent test of payments and imports, by a model.
- **Symptom:** A credit note of 100 was refused because its invoice was not posted. A week later an export without totals had all 500 of that
  invoice open, because the program had not applied the credit note. All 500 was set off.
- **Cause:** A later invoice in the export counted as proof that the open amount is net. It proves only that the program had the credit note.
- **Fix:** An open amount without a total proves nothing. The invoice is posted, and the credit note's amount is held.
- **Test:** `holds_an_earlier_credit_note_on_an_open_amount_without_a_total_of_any_date`. It replaces a test that asserted the guess.
- **Cost:** That hold, also if the open amount was net: see 2402.
