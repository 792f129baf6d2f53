# 381: A refused credit note stays held if it is issued under another number

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is a regression that holds owed debt. The printed command no longer leads to it.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** The import printed `credit-note NUMBER`. With any other number than the one in the row's message, the hold stays
  until `--release`.
- **Cause:** The hold ends by the number, and the report had no field from which the command could take it.
- **Fix:** The report, the command and the page's form have the number, if one invoice holds all of one credit note that it cannot be net of. For another number there is
  none, by argument. A credit note of the same amount may be a second one, and ending the hold would then set off credited debt.
- **Test:** `prints_the_command_that_ends_the_hold_of_a_refused_credit_note`.
  `ends_the_hold_of_a_refused_credit_note_that_is_issued_under_another_number` is expected to fail.
- **Cost:** One optional field of the report, `credit_note_number`. Under another number, that much owed debt is not set off until `--release`.
