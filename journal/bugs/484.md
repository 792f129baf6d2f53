# 484: The e-invoice of a paid invoice was posted after a complete export that omits it

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below. It is fixed for an e-invoice that is dated before the export's latest invoice.
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** A complete export has only an invoice of day 18. The e-invoice of day 0, which is paid, was posted by the next command, and
  500 was set off. One command with both files refused it.
- **Cause:** Nothing recorded that a complete export had been imported.
- **Fix:** Each trustline on which this firm grants credit gets a note of the latest issue date in the export, over all customers and up to today.
  A new e-invoice with an earlier date is `unclear`. One of that date or later is posted, because the export may be older than it: a file does
  not say when it was made, and the day of the import would stop the ordinary e-invoices of the days between.
- **Test:** `posts_no_e_invoice_that_an_earlier_complete_export_has_omitted`, which failed before.
- **Cost:** One entry on each such trustline for each complete export with a later date. The import waits for it as for a hold, and it is queued for a peer
  that is offline. An e-invoice that is dated back before that date is refused until the next export posts it.
- **Open:** A complete export omits a paid invoice that is not dated before its latest one. A later import of that e-invoice posts it, and it is
  clearable until the next complete export. An unpaid invoice that follows the export has the same inputs. Expected to fail:
  `posts_no_paid_e_invoice_that_is_dated_after_the_last_invoice_of_a_complete_export`.
