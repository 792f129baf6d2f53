# 13701: A credit note does not lower the bound of an invoice that an export has raised

- **Status:** fixed in ledger version 11.
- **Found by:** the statement model, in seed 23099 of accounts without a posted day.
- **Symptom:** Of 200, a set-off has paid 100, which the books have on account. After a credit note of 100 the other 100 are clearable.
- **Cause:** The credit note lowers only the remainder, which exceeds the invoice's total less its set-offs.
- **Fix:** It then counts against that bound too, as it does beside a debit.
- **Cost:** None.
- **Test:** `bounds_of_an_invoice_outlast_a_change_of_the_source`.
