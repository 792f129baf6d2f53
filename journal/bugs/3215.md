# 3215: A refund is skipped if its payer has no larger credit in the last 60 days

- **Status:** fixed for a refund to a peer. 3220, 2177 and 276 have widened the rule, and let `returned` issue the invoice.
- **Found by:** a model, while it fixed bugs 3201 to 3207.
- **Symptom:** An overpayment of 100 is refunded after 70 days. The debit is skipped, so the debt stays 100 too low.
- **Cause:** A debit is listed only with a credit that it may return, and those are compared for 60 days.
- **Fix:** A debit to a peer with a word such as `Refund` is listed without a credit, if the store has a credit or a typed
  payment of that peer that is over 60 days older. A first version also listed each refund that names an invoice, which failed three
  cases of `gives_the_right_debt_for_the_files_of_many_banks`, where that invoice is unpaid. The owner posts an invoice and dismisses it, as for a marked return without
  a credit. A longer search for the credit was not built: the comparison and `returned` both load 60 days of rows.
- **Cost:** One question for each such refund, also for that of a credit note. A row that was skipped earlier stays skipped.
- **Test:** `refund_of_an_old_overpayment_is_listed`, `refund_to_a_peer_that_has_never_paid_or_to_another_party_is_skipped`.
