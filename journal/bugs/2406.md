# 2406: The printed command deducted a credit note that had preceded its invoice a second time

- **Status:** fixed. It was a regression of the fixes of [2403](2403.md), [2404](2404.md) and [381](381.md).
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** An export had an invoice net of a credit note of 100 that an earlier import had refused. The import held 100, and printed a command
  that issued that credit note without a question. So it did if the file showed the credit note as void.
- **Cause:** Each hold of a credit note had the remedy `document`, and a typed credit note without a date counted as later than the deduction.
- **Fix:** The hold of such a credit note has the remedy `release`, and its row asks for another import of its file. Typing it for an invoice with a deduction
  that may include it answers 409. No command has the number of any credit note if the held invoice has such a deduction.
- **Test:** `asks_before_it_issues_an_earlier_credit_note_that_an_open_amount_may_be_net_of`. The tester's script showed it before the fix.
- **Cost:** A void credit note, or one for an earlier year's invoice of the same number, is held until `--release`.
