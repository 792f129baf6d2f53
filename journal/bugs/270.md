# 270: An export between a restore and the catch-up holds nothing

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200606, 200717).
- **Symptom:** A backup lacks an invoice of 1,000. After the restore, with the peer offline, an export shows 800 of it as open,
  and queues it as new. After the catch-up the saved invoice is clearable in full, until the next import.
- **Cause:** The comparison used the stored log, and nothing compared the files with the invoices that the catch-up brought.
- **Fix:** An import before the catch-up notes how many entries it has seen, what it shows as open of each reduced or closed new
  invoice, and with `--complete` which ones it lists. The first review after the catch-up holds the differences of the invoices
  that it could not see (`import/stale_imports.rs`). Set-offs are deferred until that review.
- **Test:** `holds_the_difference_of_an_export_between_a_restore_and_the_catch_up`, which failed before, and
  `sets_off_no_difference_of_an_export_that_precedes_the_catch_up`.
- **Cost:** At least two more notes for each such import and trustline.
