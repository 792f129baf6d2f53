# 259: Two needless refusals

- **Status:** fixed. They were regressions.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** `--complete` refused an e-invoice that was saved and paid. An invoice that was exported with a total of zero was
  refused once it had an amount.
- **Cause:** Both were taken for contradictions between files.
- **Fix:** A saved invoice without a remainder contradicts no complete export, and a total of zero is not noted as paid.
- **Test:** `accepts_the_e_invoice_of_a_paid_invoice_beside_a_complete_export`,
  `posts_an_invoice_that_an_earlier_file_had_with_a_total_of_zero`.
- **Cost:** An invoice that is voided only by its total of zero is posted from an older file that follows.
