# 5302: One deduction of a false export counted for two reports of the debtor

- **Status:** fixed in ledger version 8.
- **Found by:** the model of statements, in 1 of 32,500 histories.
- **Symptom:** A debtor announced one part payment and reported another as a debit. An export deducted only one, and the other could be set off.
- **Cause:** Each kind of report was compared with the export's deduction by itself.
- **Fix:** What an export takes off an announcement is added to the invoice's debited amount, so the reports bound it together.
- **Test:** `false_statement_hides_neither_an_announcement_nor_a_debit_of_one_invoice`, which was expected to fail.
- **Cost:** Money that is both announced and reported as a debit can count twice against its invoice, until the debtor approves that invoice.
