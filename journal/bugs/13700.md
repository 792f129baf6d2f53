# 13700: An announcement of several invoices does not bound the last after a change to `books`

- **Status:** fixed in ledger version 11.
- **Found by:** the statement model, in the seeds 4982, 11475, 22441, 23750 and 27185 of accounts without a posted day.
- **Symptom:** An invoice that an announced transfer has paid is clearable.
- **Cause:** `spread_announcement` skipped a typed account without a posted day, since nothing would end the bound there.
- **Fix:** It stores the amounts, and the first statement applies them. They end with the announcement.
- **Cost:** One row for each open announcement of several invoices.
- **Test:** `bounds_of_an_invoice_outlast_a_change_of_the_source`.
