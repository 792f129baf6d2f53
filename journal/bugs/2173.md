# 2173: An invoice without a total is posted net of credit that lies on an omitted invoice

- **Status:** fixed by a question. [2101](2101.md) has what stays open.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 806502, 806529).
- **Symptom:** A payment that names no invoice lowers an open one. An export without totals and without `--complete` omits that
  invoice, and has a new one that is net of the payment. The debt is too low by the payment.
- **Cause:** The rule of 2101 applied only if the files stated the invoice on which the credit lies, and only to credit that is dated
  after the new invoice.
- **Fix:** It also applies if the files omit an invoice that is open or has an unexported set-off, and to credit of the same day. A
  payment that precedes the omitted invoice on which it lies is a deposit, and makes a new invoice of any date `unclear`.
- **Test:** `counts_a_payment_once_that_lies_on_an_open_invoice_which_the_export_omits`,
  `counts_a_payment_once_that_has_closed_a_partly_set_off_invoice_which_the_export_omits` and
  `counts_a_deposit_once_that_lies_on_a_later_invoice_which_the_export_omits`, which failed before.
  `posts_an_invoice_without_a_total_that_follows_a_payment_on_an_omitted_invoice` has the ordinary cases.
- **Cost:** That question. An export with totals avoids it for invoices that are not reduced.
