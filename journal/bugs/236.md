# 236: An e-invoice counted as proof that its invoice is unpaid

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** `--complete` and `--release` with an export and the folder of e-invoices freed a paid invoice. An e-invoice beside
  an export that showed an instalment held the whole rest.
- **Cause:** All rows of a command counted alike.
- **Fix:** Beside a CSV file, an e-invoice neither completes the list nor releases a hold, and the export's open amount wins if
  the totals are equal.
- **Test:** `takes_no_e_invoice_beside_an_export_as_proof_that_it_is_unpaid`,
  `takes_the_open_amount_of_an_export_over_that_of_its_e_invoice`.
- **Cost:** With `--complete`, an e-invoice that is newer than the export is refused.
