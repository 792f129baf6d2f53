# 2123: An export that omits an invoice with credit holds the invoice that this has paid

- **Status:** open. It is a cost of the fix of [282](282.md), which stays because that bug made paid debt clearable.
- **Found by:** random months in the tenth independent test of payments and imports, by a model.
- **Symptom:** A payment without invoices lies on two invoices, and an export shows that it has paid a third. A later export lists only one
  of the two. The third is held although the balance is right, and the printed command would record the payment again. It also occurs if
  a part of the payment lies on restored debt whose original invoice the export omits.
- **Cause:** The third invoice counts as paid, and the import sees only a part of the credit that explains it. The note does not say which
  credit that was, so the omitted invoice may have any.
- **Fix:** None was tried. An export that also lists the omitted and the paid invoices, imported with `--release`, ends the hold.
- **Test:** Expected to fail: `holds_nothing_of_an_explained_invoice_whose_credit_lies_on_an_omitted_invoice`.
- **Cost:** Owed debt is held.
