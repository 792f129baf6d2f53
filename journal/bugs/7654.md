# 7654: A credit note is taken for the money of an announcement

- **Status:** fixed for payment runs with `typed` and `bank`; open for set-offs, and for runs with `books`.
- **Symptom:** Of an invoice of 100, 60 are announced and 40 are then credited. The supplier posts the fifth day without the transfer. The announcement shrinks to 20, and the next run paid 40 again. A set-off can still take them.
- **Cause:** `count_decrease` counts credit notes too, and the bound `ceiling - debited` lacks them. A statement does not say what has lowered a row.
- **Fix:** The planner subtracts the credit notes that name the invoice. The ledger should not count them as a decrease, which needs new entry rules.
- **Test:** `pays_only_what_nothing_else_pays`, the rows with `credit` and `post`. Expected to fail: `announced_part_is_not_set_off_after_a_credit_note_for_the_rest`.
