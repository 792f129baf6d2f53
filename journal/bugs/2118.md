# 2118: A refund is booked at both ends

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: see the open case below. It is fixed, once the other firm's entry is saved.
- **Found by:** an independent test of payments and imports, by a model.
- **Symptom:** A supplier refunds an overpayment of 100 and decides `returned`. The customer records the same row as a payment. The debt rises by 200.
- **Cause:** Each node compared a row only with its own documents.
- **Fix:** `returned` is refused if the peer has a payment of the debit's amount within 5 days. A payment that names no invoice and no announcement
  needs a confirmation if the peer has an invoice `return …` of its amount within 5 days, or 45 without a value date.
- **Test:** `asks_about_a_payment_that_the_peer_has_restored_as_a_refund` and `restores_no_refund_that_the_peer_has_recorded_as_a_payment`.
- **Cost:** If the peer's equal payment is other money, the return needs an invoice by hand. Each such decision or payment reads up to the latest
  5,000 items of its trustline, which was not measured. Entries that both firms queue while they are apart are not compared.
- **Open:** The supplier decides `returned` and the customer records the same refund while they are disconnected. The debt rises twice. No fix was
  tried. Expected to fail: `books_a_refund_once_that_both_firms_queue_while_they_are_disconnected`.
