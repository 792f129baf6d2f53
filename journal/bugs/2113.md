# 2113: A restore separates a credit from the payment of its part

- **Status:** fixed.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 805298, 805702).
- **Symptom:** Half of a credit is recorded, and an older backup is restored. The row is open in full. The owner records the other half and dismisses the
  rest, and a return then restores only one half.
- **Cause:** A row that names nothing was compared with no smaller payment that names an invoice. If the row was listed as a possible
  duplicate, a further part ended that question, although its rest could still be that payment.
- **Fix:** A row that names nothing may include a smaller typed payment of its value date. A part keeps the question while the rest has room for
  that payment.
- **Test:** `restores_a_part_of_an_unnamed_credit_that_was_recorded_before_a_restore` and
  `restores_both_parts_of_a_credit_that_was_recorded_before_and_after_a_restore`, which failed before.
- **Cost:** To record such a row or such a rest needs `--yes`.
