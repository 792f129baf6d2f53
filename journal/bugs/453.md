# 453: A queued construction invoice was not compared after a restore

- **Status:** fixed.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** A backup from before an invoice of 400 was restored. The next construction invoice, of 900, was imported while
  the customer was offline. 1,300 was set off.
- **Cause:** The import compared with the notes of an incomplete log.
- **Fix:** A new construction invoice stops while its trustline may show an old disk.
- **Test:** `queues_no_construction_invoice_while_the_log_may_lack_an_earlier_one`.
- **Cost:** After any restart, such an invoice can be imported only once the customer's node has connected.
