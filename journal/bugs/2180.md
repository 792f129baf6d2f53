# 2180: An unexported set-off makes a new invoice without a total unclear, also with `--complete --release`

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. Without options the import still asks. It is a regression of the fix of [2173](2173.md).
- **Found by:** the tenth independent test of imported files, by a model.
- **Symptom:** A set-off of 200 that was never exported and a payment of 300 that names nothing close an invoice of 500. Open items without
  totals omit it, and have a new invoice from before that payment. That is refused, and the message names no remedy that works.
- **Cause:** The node takes an unexported set-off as unknown to the accounting program, so something else must have closed the invoice.
- **Fix:** `--complete --release` confirms that the invoice is closed there too. The message names `--set-offs-booked`, which also ends the question.
  No rule can drop it without options: `counts_a_payment_once_that_has_closed_a_partly_set_off_invoice_which_the_export_omits` has the
  same inputs, and there the invoice is void and the new one is net of the payment. The wrong debt of 2173 is worse than the question.
- **Test:** `posts_an_invoice_without_a_total_once_the_owner_confirms_that_a_set_off_invoice_is_closed`, which failed before.
  `posts_an_invoice_without_a_total_beside_an_omitted_invoice_with_an_unexported_set_off` is expected to fail.
- **Cost:** With both options, the history with the void invoice counts the payment twice again, as it does without a set-off ([2101](2101.md)).
