# 670: A restore forgets a credit that waits for its invoice

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: open. It is what remains of bug 666.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** Another payer's credit names an invoice that is not posted yet, and the backup lacks it. After the restore, that invoice is posted without a hold.
- **Cause:** Such a credit belongs to no trustline, so only the lost `transfers.sqlite` had it.
- **Fix:** No fix exists on the node. Take two histories that differ only in whether that statement was imported after the backup. The credit names no trustline,
  so the import writes to no log, and the backup and all peers' logs are equal in both. A restored node therefore acts alike in both, and the invoice is owed in one and paid in the other.
  - To hold each new invoice until the owner has imported the statements only asks the owner, as the confirmation of the restore does. The node cannot check the answer.
  - A note in the logs would have to go to every peer, since any may get the invoice, and would tell each of them about other firms' payments. It would
    still be lost while the peers are away, and a trustline that is opened later would lack it.

  Clearing is off after a restore, and its confirmation asks for the later statements, which bring the credit back.
- **Test:** `transfers::restores::restore_holds_the_later_invoice_of_a_credit_that_has_waited_for_it`, expected to fail.
- **Cost:** None.
