# 7654: A credit note is taken for the money of an announcement

- **Status:** fixed by the rules of ledger versions 9 and 10.
- **Symptom:** Of an invoice of 100, 60 are announced and 40 are then credited. The supplier posts the fifth day without the transfer. The announcement shrinks to 20, and the next run paid 40 again. A set-off can still take them.
- **Cause:** `count_decrease` counts credit notes too, and the bound `ceiling - debited` lacks them. A statement does not say what has lowered a row.
- **Fix:** A credit note is no decrease, and `debited` includes the credit notes that name the invoice, which replaces the planner's subtraction. With `books`, version 9 needed a decrease of the announced amount, which an unreported credit note can be too. Version 10 [needs the debtor's list](../amount-matching.md) instead.
- **Test:** `announced_part_is_not_set_off_after_a_credit_note_for_the_rest`, `statement_ends_an_announcement_only_together_with_the_payables`.
