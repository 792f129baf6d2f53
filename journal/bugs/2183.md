# 2183: The refund of a credit that was never booked raises the debt at the customer

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed. It is a remainder of [2118](2118.md). It is open if the customer types the refund without a row, if the row has no word
  for a refund, or if the supplier owes the customer at least that amount.
- **Found by:** the tenth independent test of bank statements, by a model.
- **Symptom:** A customer pays an invoice of 1,000 twice. The supplier refunds the second, open credit and decides `returned`, which makes no
  entry. The customer records the refund as a payment, and owes 1,000 instead of nothing.
- **Cause:** `returned` looked for the peer's payment only if it restored debt. In the other order the log has nothing to compare with.
- **Fix:** `returned` always looks for it, and advises to record the credit. The payment of a row with a word for a refund needs a confirmation if
  it names no invoice and exceeds what the peer owes. The open cases need an entry for the cancelled pair of rows, which was not tried.
- **Test:** `cancels_no_open_credit_whose_refund_the_peer_has_recorded` and `asks_about_a_refund_only_if_the_peer_does_not_owe_its_amount`, which
  failed before. `asks_about_a_typed_refund_of_a_credit_that_the_peer_has_never_booked` is expected to fail.
- **Cost:** That question, also if the refunded money has lowered other invoices. If the peer's equal payment is other money, both rows must be dismissed.
