# 2174: An invoice is posted net of recorded credit and an open credit together

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below. It is fixed by a question.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 802279, 802473, 806797, and 901557 for the open case).
- **Symptom:** A payment of 200 that names no invoice lies on one that another 200 has paid, so the export agrees with the node there.
  A new invoice is reduced by 330: that payment, and an open credit of 130. It is posted net of both, and the debt is 200 too low once
  the other 200 is recorded.
- **Cause:** Since 283, credit on an invoice that the files confirm made only a reduction of exactly its amount doubtful.
- **Fix:** So is a reduction that equals it together with some open credits of bank statements (`compare/attribution.rs`). Any larger
  reduction would be bug 283 again. The cost of 283 remains if no statement has shown the further money yet.
- **Test:** `counts_a_payment_once_that_a_new_invoice_is_net_of_together_with_an_open_credit` and
  `counts_a_credit_note_once_that_a_new_invoice_is_net_of_together_with_an_open_credit`, which failed before.
  `refuses_a_reduction_only_if_open_credits_and_a_recorded_payment_add_up_to_it` has the ordinary cases.
- **Cost:** That question. Each open credit is compared, but only about 1,000 sums of several.
- **Open:** A new invoice is net of a recorded payment without invoices and of money that no statement has shown, while equal other money hides that
  payment. The debt is too low by the payment. To refuse each such row was bug 283. Expected to fail:
  `counts_a_payment_once_that_a_new_invoice_is_net_of_together_with_unknown_money`.
