# 5301: Other money ended the announcement of a transfer that was on its way

- **Status:** fixed in ledger version 8.
- **Found by:** the model of statements, in 3 of 1,500 histories.
- **Symptom:** On a `typed` account without a posted day, a credit closed an announced invoice. The announced amount of other invoices
  could then be set off, although the transfer had left.
- **Cause:** A report of the debtor was a property of its invoice, so it ended with the invoice.
- **Fix:** It keeps its amount, and what exceeds its invoices lowers the account's clearable amount. See [debtor-reports.md](../debtor-reports.md).
- **Test:** `debtor_report_outlasts_other_credits_without_a_posted_day`, and the model, whose oracle no longer excuses it.
- **Cost:** A typed payment that does not quote its announcement keeps that amount out of set-offs for longer.
