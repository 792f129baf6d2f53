# 2407: A credit note that had preceded its invoice was taken for another one

- **Status:** fixed. The second and third symptom were regressions of the fix of [2402](2402.md).
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** 100 of credited debt was set off if (1) the invoice's deduction of 100 also counted for a further credit note, (2) a second credit note had the same
  number and another date, or (3) an earlier build had refused one credit note, and this build a second.
- **Cause:** (1) The deduction was compared with each of them alone. (2) The note lacked the date. (3) Any note of the same amount stood in for the missing one.
- **Fix:** (1) The deduction must equal the noted and the listed credit notes together. A note that it then includes them was tried and dropped: in seed
  800741 of the model test the deduction is an equal payment, which was booked again. (2) Such a credit note gets its date
  in its number, as after a conflict. (3) Only the notes that precede a refusal's own note end that refusal.
- **Test:** `takes_one_deduction_for_only_one_of_an_earlier_and_a_further_credit_note`, `holds_both_of_two_credit_notes_with_one_number_of_which_one_precedes_the_invoice`
  and `posts_no_invoice_for_which_only_an_earlier_build_has_noted_a_credit_note`. The tester's script showed each before the fix.
- **Cost:** In case (3) the invoice is refused until one command has it and the first credit note.
