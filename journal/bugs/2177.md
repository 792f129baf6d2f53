# 2177: A refund of several recent payments is skipped

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below.
- **Found by:** the ninth independent test of payments and imports, by a model.
- **Symptom:** A customer pays two invoices twice, and one debit of 250 refunds both. It is skipped, and the debt stays 250 too low. So
  is a refund whose text has only a word such as `Overpayment`.
- **Cause:** A refund needed one larger credit, or any receipt that was over 60 days old (3215).
- **Fix:** A refund to a peer is listed if that peer has paid at any earlier time. `returned` restores its amount. In a debit, the
  words for an overpayment mean a refund.
  A refund that names only unpaid invoices still needs an old receipt or a credit note, as two cases of
  `gives_the_right_debt_for_the_files_of_many_banks` require.
- **Test:** `refund_of_several_payments_restores_their_sum_once`.
- **Cost:** A question for each such debit.
- **Open:** A refund of several recent payments names only an unpaid invoice. It is skipped, and the debt stays too low. Two cases of
  `gives_the_right_debt_for_the_files_of_many_banks` require that such a debit is skipped. Expected to fail:
  `restores_a_refund_of_recent_payments_that_names_only_an_unpaid_invoice`.
