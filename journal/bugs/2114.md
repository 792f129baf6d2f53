# 2114: After a return that is restored by hand, an export holds owed debt

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. The balance is right.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seed 807341).
- **Symptom:** The owner dismisses a return and issues an invoice for it. After another payment of the original invoice, each export holds a part of
  that, also with `--release`, until the hold is released by hand.
- **Cause:** Nothing links that invoice to the original one. The file's reduction then equals no sum of the node's payments, as it would
  after a payment that the node lacks.
- **Fix:** None for the hold: to accept such a reduction would leave that payment clearable. [2110](2110.md) and [2112](2112.md) remove most reasons for an
  invoice by hand. In this seed, `returned` for the other of two equal credits would have given the right result.
- **Test:** `holds_nothing_after_a_return_that_is_restored_by_hand`, expected to fail.
- **Cost:** None.
