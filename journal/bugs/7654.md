# 7654: A credit note is taken for the money of an announcement

- **Status:** fixed by the rules of ledger version 9; reports that ended under earlier rules are not converted. Open with `books` for an unreported credit note of exactly the announced amount, whose inputs equal those of the booked transfer.
- **Symptom:** Of an invoice of 100, 60 are announced and 40 are then credited. The supplier posts the fifth day without the transfer. The announcement shrinks to 20, and the next run paid 40 again. A set-off can still take them.
- **Cause:** `count_decrease` counts credit notes too, and the bound `ceiling - debited` lacks them. A statement does not say what has lowered a row.
- **Fix:** A credit note is no decrease, and `debited` includes the credit notes that name the invoice, which replaces the planner's subtraction. With `books`, a pending credit note is taken off the decrease, and the rest must equal the oldest announcements. Otherwise they stay, up to the remainder, until the debtor releases them. How much clearing that costs is not measured.
- **Test:** `announced_part_is_not_set_off_after_a_credit_note_for_the_rest`, `statement_ends_an_announcement_only_with_a_decrease_of_its_amount`. Expected to fail: `credit_note_of_the_announced_amount_in_a_statement_is_not_paid_again`.
