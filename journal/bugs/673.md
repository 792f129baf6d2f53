# 673: A lost credit stayed held after its statement, if that skipped its row

- **Status:** fixed. It was a regression of the fix of bug 666.
- **Found by:** the independent test of the fixes of imports (a model).
- **Symptom:** A restore lost another payer's open credit with the text `1001`. Its invoice was paid, and the repeated statement skipped the row. 500 of other
  invoices stayed held, and `attention` still asked for that statement.
- **Cause:** Such a short number names only an open invoice, so the row no longer belonged to the trustline, and its id never became known.
- **Fix:** A row without a trustline is listed on the one that has a lost credit with its id. It is then compared with the payments like any other.
  Only to end the lost credit was rejected: the invoice may have been paid by other money.
- **Test:** `transfers::restores::statement_ends_a_lost_credit_of_another_payer_whose_invoice_is_paid`, which failed before.
- **Cost:** One query for each statement.
