# 2123: An export that omits an invoice with credit holds the invoice that this has paid

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: the hold remains. It is a cost of the fix of [282](282.md), which stays because that bug made paid debt clearable.
- **Found by:** random months in the tenth independent test of payments and imports, by a model.
- **Symptom:** A payment without invoices lies on two invoices, and an export shows that it has paid a third. A later export lists only one
  of the two. The third is held although the balance is right, and the printed command recorded the payment again. It also occurs if
  a part of the payment lies on restored debt whose original invoice the export omits.
- **Cause:** The third invoice counts as paid, and the import sees only a part of the credit that explains it. The note does not say which
  credit that was, so the omitted invoice may have any.
- **Fix:** An invoice that only an earlier file shows as paid gets no command, and its message names the remedy.
  No fix was tried for the hold.
  An export that also lists the omitted and the paid invoices, imported with `--release`, ends the hold.
- **Test:** `suggests_no_payment_for_an_explained_invoice_whose_credit_may_lie_on_an_omitted_invoice`.
  Expected to fail: `holds_nothing_of_an_explained_invoice_whose_credit_lies_on_an_omitted_invoice`.
- **Cost:** Owed debt is held.
