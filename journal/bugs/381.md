# 381: A refused credit note stays held if it is issued under another number

- **Status:** open. It is a regression that holds owed debt.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** The import prints `credit-note NUMBER`. With any other number than the one in the row's message, the hold stays
  until `--release`.
- **Cause:** The hold ends by the number, and the report has no field from which the command could take it.
- **Fix:** None, by argument. A credit note of the same amount under another number may be a second one, and ending the hold would then
  set off credited debt. The row's message names the number that ends it.
- **Test:** `ends_the_hold_of_a_refused_credit_note_that_is_issued_under_another_number` is expected to fail.
