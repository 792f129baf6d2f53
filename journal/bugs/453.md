# 453: A queued construction invoice is not compared after a restore

- **Status:** open.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** A backup from before an invoice of 400 is restored. The next construction invoice, of 900, is imported while
  the customer is offline. 1,300 is set off.
- **Cause:** The import compares with the notes of an incomplete log, and nothing compares again when the queued invoice is
  saved.
- **Fix:** None tried. The node would have to hold the invoice when it saves it.
- **Test:** Expected to fail: `sets_off_no_queued_construction_invoice_that_includes_one_from_after_the_backup`.
- **Cost:** None.
