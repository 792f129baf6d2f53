# 8101: A later credit ends the report of a transfer that the supplier has not entered

- **Status:** fixed in [ledger version 11](../ledger-version-11.md), except where no input shows it.
- **Found by:** the statement model, in 1 of 100,000 seeds (2200087048). The seed fails on ledger version 9 too.
- **Symptom:** A `typed` supplier never attests a day. It has not entered three transfers of 100 that its customer has reported, and enters a credit note that is dated 20 days later. Then 900 are clearable where the inputs leave 700.
- **Cause:** `end_old_reports` takes a credit for an attestation of all days that are 20 days older. The reports then bound only the invoices that they name, which were closed.
- **Fix:** Only a payment starts that review, and a debit ends only if the payments that can have its money add up to it (`items::entered`). An unreported payment of those days still looks like its entry.
- **Cost:** See [12705](12705.md) for bank charges, and [13700](13700.md) for an announcement of several invoices. Speed was not measured.
- **Test:** `reported_transfer_outlasts_a_later_credit_of_a_typed_supplier`, `later_payment_ends_only_the_debits_whose_money_can_be_entered`.
