# 13702: A late commit pays an invoice that an export has omitted

- **Status:** fixed in ledger version 11.
- **Found by:** the statement model, in seed 27396, only with ledger version 11.
- **Symptom:** The set-off of an unlocked lift pays an invoice that a transfer has paid, instead of going on account.
- **Cause:** `get_former_backing` took each unconfirmed invoice for one that a change of the source had made so.
- **Fix:** It takes only one that was confirmed before, and that no statement has omitted.
- **Cost:** Other such amounts go on account, as with version 10.
- **Test:** `late_commit_pays_no_invoice_that_an_export_has_omitted`.
