# 499: A complete export without dates leaves no verdict on the e-invoices that it omits

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is the rest of [484](484.md).
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** A complete export has no issue dates, or no rows, and omits a paid invoice. The e-invoice of that is posted by a later
  command.
- **Cause:** The note of a complete export has the date of its latest row.
- **Fix:** Noting the day of the import was tried, and passes the test. It was undone, because each day's import of an unchanged export then
  writes an entry on every trustline, which `holds_nothing_in_two_way_trade` forbids. It also refuses the ordinary e-invoices between an old
  export and its import.
- **Test:** `posts_no_e_invoice_that_a_complete_export_without_dates_has_omitted`, expected to fail.
- **Cost:** None.
