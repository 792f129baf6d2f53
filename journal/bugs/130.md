# 130: A named invoice got its spelling from a stale log

- **Status:** fixed.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** After a restore, the exact repeat of a saved credit note that named `INV-0417` as `INV-417` was refused as a conflict. In a
  batch, a look-alike of the batch's own invoice was unknown.
- **Cause:** Only the API matched spellings, at the submission. `is_repeat_of` compared exact names.
- **Fix:** The replica matches them when it sends the document, with the function that the API now calls too. Repeats compare the invoices'
  identities.
- **Test:** `named_invoice_gets_its_spelling_from_the_log_that_the_document_joins`, which failed first. The reproduction
  `named_spelling_is_decided_on_stale_log` passes.
- **Cost:** Two more index lookups for each named invoice; not measured.
