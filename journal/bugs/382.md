# 382: A receipt for an invoice that is never posted holds later invoices

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is a regression of [239](239.md) that holds owed debt.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** A day book has a receipt whose invoice precedes the node, or which a later export shows as paid. It holds the next
  invoices until `--release`, and the printed payment would erase owed debt.
- **Cause:** The node cannot tell it from a deposit. An equal paid invoice is weak evidence.
- **Fix:** None, by argument. A deposit of 1,000 and an earlier invoice of 1,000 that other money has paid give the same files, and
  ending the hold would then set off the invoice that the deposit pays.
- **Test:** `holds_no_later_invoice_for_a_receipt_whose_invoice_an_export_shows_as_paid` is expected to fail.
- **Cost:** None, as nothing has changed. The receipt's amount is not set off until `--release`.
