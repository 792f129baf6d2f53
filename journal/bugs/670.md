# 670: A restore forgets a credit that waits for its invoice

- **Status:** open. It is what remains of bug 666.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** Another payer's credit names an invoice that is not posted yet, and the backup lacks it. After the restore, that invoice is posted without a hold.
- **Cause:** Such a credit belongs to no trustline, so only the lost `transfers.sqlite` had it.
- **Fix:** None is possible on the node: its backup and its peers' logs are the same with and without that statement. Clearing is off after a
  restore, and its confirmation now asks for the later statements, which bring the credit back.
- **Test:** `transfers::restores::restore_holds_the_later_invoice_of_a_credit_that_has_waited_for_it`, expected to fail.
- **Cost:** None.
