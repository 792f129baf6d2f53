# 347: Credit that the accounting program applied to a new invoice counted twice

- **Status:** fixed by a question.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** A credit note, an exported set-off, an announced payment or a deposit had lowered one invoice on the node, and a
  new one in the export. That was posted net of it.
- **Cause:** Only unnamed credit on open or listed invoices was compared with the new rows.
- **Fix:** Such a row is `unclear`: after a credit note whatever its reduction, and otherwise if the amounts are equal. Posting it
  in full was rejected, because its reduction may be a payment.
  A row without a total is `unclear` while the export lacks credit of the node that names no invoice.
- **Test:** `refuses_a_new_invoice_that_may_be_net_of_*` in `compare/tests/displaced_credit.rs`.
- **Cost:** A question if the program lacks a payment or a set-off that equals a new invoice's reduction.
