# 2119: An invoice that a later export had shown as open was held as paid

- **Status:** fixed. It was a regression of [282](282.md).
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** An export shows a payment without invoices on the second invoice, and the next one on the first. A third that lacks the
  second invoice holds that, also with `--release`. Its printed command records the payment again.
- **Cause:** Nothing revoked `Note::Explained`.
- **Fix:** A row that shows the invoice as open revokes the note (`Note::ExplainedRevision`), and a later paid row renews it. Without
  `--release` the files must show all credit that names no invoice, because an export from before the payment has the same row.
- **Test:** `holds_nothing_of_an_explained_invoice_that_a_later_export_has_shown_as_open`,
  `counts_credit_once_that_explains_a_reopened_invoice_again`. `keeps_an_explained_invoice_paid_after_an_export_that_may_be_older` guards
  the condition.
- **Cost:** One note for each change, which earlier builds ignore. If the export that reopens the invoice lacks the credit, it needs `--release`.
