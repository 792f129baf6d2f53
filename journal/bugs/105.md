# A look-alike number is saved as a second invoice

**Status:** fixed

**Found by:** clients, operator, reports, page (models)

**Symptom:** `INV-417` was saved beside `INV-0417` if that was queued, the books file was absent, or the node was restored.

**Cause:** One route looked the number up in the books, once, at its submission.

**Fix:** The replica identifies an invoice or a credit note by its number key: in the outbox, at the submission, when it is sent,
and when an entry arrives. The ledger indexes that key. See [the design](../document-decisions.md).

**Test:** node `answers::look_alike_number_is_a_repeat_or_a_conflict_on_every_route` and simulation
`answers::repeats_that_an_old_disk_queues_are_neither_saved_nor_refused` failed before the fix. node
`answers::converted_ledger_knows_the_spellings_and_the_refusals_of_earlier_formats` covers the conversion.

**Cost:** Format 4: one more index row for each invoice and credit note, at both ends. Speed not measured.
