# 2117: An overpayment is held although the node has that credit under another payment

- **Status:** fixed.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seed 805969).
- **Symptom:** An export shows 70 of each of two payments as unapplied. The node has applied one of them in full, and has 140 of the other left.
  Each export holds 70, also with `--release`.
- **Cause:** All that was unapplied of a payment counted as its own row, even beyond the open amount of that row.
- **Fix:** If all receipts have open amounts, those that payments record use at most these amounts of the node's credit.
- **Test:** `holds_nothing_if_one_payment_has_the_excess_of_two_overpayments`, which failed before.
- **Cost:** None.
