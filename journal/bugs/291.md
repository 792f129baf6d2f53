# 291: An invoice that replaced a credited one in the same request lacked the hold of an open credit

- **Status:** fixed.
- **Found by:** the sixth independent test of the core, by a model.
- **Symptom:** An open credit holds an invoice. One batch or import credits that invoice and issues another, which is set off.
- **Cause:** The holds of new invoices follow from the last review, in which the first invoice still covered the credit.
- **Fix:** A credit note or a payment on a trustline with derived holds requires a review, for which set-offs wait. So does each
  invoice that is submitted while one is due. See [overlapping holds](../overlapping-holds.md).
- **Test:** `holds_the_invoice_that_replaces_a_credited_one`.
- **Cost:** The trustline leaves clearing for up to about a second, or two beside further invoices.
