# 8101: A later credit ends the report of a transfer that the supplier has not entered

- **Status:** open. It was listed as a case that no input shows, but the debtor's bank statement shows it.
- **Found by:** the statement model, in 1 of 100,000 seeds (2200087048). The seed fails on ledger version 9 too.
- **Symptom:** A `typed` supplier never attests a day. It has not entered three transfers of 100 that its customer has reported, and enters a credit note that is dated 20 days later. Then 900 are clearable where the inputs leave 700.
- **Cause:** `end_old_reports` takes a credit for an attestation of all days that are 20 days older. The reports then bound only the invoices that they name, which were closed.
- **Not fixed:** Without that rule, nothing ends a debit on such an account, so each imported bank statement would lower the clearable amount for good. A fix needs another source that can end it, such as the debtor's next list of payables, and a new ledger version.
- **Test:** `reported_transfer_outlasts_a_later_credit_of_a_typed_supplier` is expected to fail.
