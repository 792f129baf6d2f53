# 240: A skipped invoice was forgotten

- **Status:** fixed, except for a number that a later file spells with another prefix.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** An export showed an invoice as paid, and its e-invoice was posted by the next command, or by the next request of a
  command with over 500 files. The credit note that had closed a skipped invoice lowered another one.
- **Cause:** Files were compared only within one request.
- **Fix:** Notes have the hashes of the skipped invoices' numbers and totals, eight in each. The command sends the CSV files
  first. A local file was rejected for the reason in [import-notes.md](../import-notes.md).
- **Test:** `compare/tests/earlier_files.rs`, `posts_no_e_invoice_that_an_export_in_another_request_of_the_command_shows_as_paid`.
- **Cost:** One entry for eight skipped invoices. An invoice that is reopened after a returned payment needs `--release`. A credit
  note without an invoice is held if it equals such a total.
