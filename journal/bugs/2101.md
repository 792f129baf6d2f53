# 2101: An invoice without a total is posted net of a deposit that other money hides

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. It is open for credit that is dated before the invoice, and for rows without a date, unless the text of its bank row names
  the invoice (2172).
- **Found by:** the model test of payments and imports, written by a model (seed: 311604).
- **Symptom:** A payment of 200 that names no invoice lowers the oldest one. An export without totals shows that one as paid by money
  which the node lacks, and a new invoice as net of the 200. The debt is 200 too low. No paid debt becomes clearable.
- **Cause:** The row does not show that it is reduced. The fix for 393 refused every such row, which was bug 283.
- **Fix:** `compare/attribution.rs` refuses the row if it is not dated after that credit (2173). An earlier deposit has the same inputs as an
  ordinary invoice that follows a credit note and an unrecorded cheque, so no rule can refuse only the first.
- **Test:** `counts_a_later_payment_once_for_an_invoice_without_a_total`, which failed before.
  `counts_a_deposit_once_for_an_invoice_without_a_total` is expected to fail.
- **Cost:** That question, until the other money is recorded.
- **Open:** An export has neither totals nor dates, and its new invoice is net of a recorded payment that lies on one which other money has paid. The
  debt is too low by that payment. To refuse each such row was bug 283. Expected to fail:
  `counts_a_payment_once_for_an_invoice_without_a_total_or_a_date`.
