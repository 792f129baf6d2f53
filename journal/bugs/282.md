# 282: One credit explains a difference in each of two exports

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 300076).
- **Symptom:** A credit note without an invoice lies on one invoice, and an export shows that it has paid another. The next export
  lacks that one, and shows further credit on the first. The credit note is taken for a part of that, so 200 too much is
  clearable.
- **Cause:** No note said that the credit had explained an invoice.
- **Fix:** An import notes each paid invoice that it does not hold in full for that reason (`compare/explained_invoices.rs`). A later export that
  lacks it, and lists an invoice on which such credit lies, is compared as if it showed the noted one as paid. A model found that
  the notes were not read if that credit had closed its invoice, so a trustline with such a note now always has its credit compared.
- **Test:** `counts_credit_once_over_two_exports`, `counts_a_payment_once_if_a_later_export_lacks_the_invoice_that_it_has_paid`,
  `counts_credit_once_that_has_closed_its_invoice`.
- **Cost:** One note for each such invoice, which earlier builds ignore. If the credit lies on several invoices and a file lists only some of
  them, the rest of the paid invoice is held until a file lists all ([2123](2123.md)). If the credit has closed
  an omitted invoice whose real payment is an open transfer, both amounts are held, and one of them until the next export. An export that
  shows the noted invoice as open ends the note with `--release`, even if it is an older one; see [2119](2119.md).
