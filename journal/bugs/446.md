# 446: A notice of a direct debit was posted

- **Status:** fixed for the reported kinds. It was a regression of the fix of 430.
  An offer still hides a statement without a listed phrase, as in `We offer direct debit, and you are enrolled` (row 439).
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** `Please ensure sufficient funds are available for the direct debit on 15 January` was posted and set off, and
  so was a row with the note `Paid? check with Ann`.
- **Cause:** An offer or a condition anywhere in the clause cancelled a means of payment, and an offer even a collection. Any
  question cancelled a payment.
- **Fix:** Only a negation cancels a collection. An offer must govern the means through a closed list of words, in a sentence
  without a date or an amount. See [notes and terms](../notes-and-terms.md).
- **Test:** `refuses_an_e_invoice_whose_note_says_that_it_is_not_owed`, `lets_no_offer_or_condition_hide_a_collection`,
  `reads_the_note_of_a_row_by_the_same_rules`. The tester saw the earlier binary post its notes.
- **Cost:** An offer in unknown words asks, such as `Auf Wunsch buchen wir künftig per Lastschrift ab`.
