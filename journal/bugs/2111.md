# 2111: `returned` restores nothing for an earlier dismissed credit that nothing shows to be deducted

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open.
- **Found by:** a model, while it fixed [2110](2110.md), and the [model test](../payment-model.md) (seeds: 807726, 900541, 902428, 903002).
- **Symptom:** An import has deducted a credit, which is dismissed before its return is imported. `returned` leaves the debt too low in two cases:
  the credit names no invoice and no export has had totals, or the deduction is known and the return precedes the import of an older
  export. The debit's message says so, and a later export is refused as a conflict.
  It also restores nothing, and without a message, if the credit has paid both an unposted invoice and a part of a posted one, because nothing shows those parts.
  A credit that names no invoice is also not restored if a known deduction is larger than it. That message advises an invoice.
- **Cause:** The node has the same inputs if the return restores nothing. In the first case, the credit has then paid an invoice that was never
  posted, and the next export posts that in full. In the second, the export includes the return, and the deduction is other money.
- **Fix:** None. To restore it would count that debt twice for an owner who confirms a true return, which is worse, because it can be set off. To open
  the credit again would break the promise that a decision is final. A further resolution for the debit would be needed.
- **Test:** `restores_a_dismissed_unnamed_payment_without_any_total`, `restores_a_dismissed_unnamed_payment_that_is_a_part_of_a_deduction`,
  `return_restores_the_deducted_part_of_a_credit_that_also_names_an_unposted_invoice` and
  `restores_a_dismissed_payment_whose_return_precedes_the_import_of_an_older_export`, expected to fail.
- **Cost:** None.
