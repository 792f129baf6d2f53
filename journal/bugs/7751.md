# 7751: Two absent holders stop the invoices to a connected customer

- **Status:** fixed for new invoices. [9501](9501.md) and [9502](9502.md) remain. The [quorums](../ended-documents.md) for [805](805.md) had caused it.
- **Found by:** a second reading (by a model).
- **Symptom:** An invoice is queued because its customer is off, and the issuer restarts. While two of its three holders are off, that invoice and all later documents on its trustline stay queued. Other trustlines continue, and so does the opposite direction.
- **Cause:** Documents of earlier runs wait for half of the holders, and documents leave in order. A holder is replaced after three days, but no timer starts that. In the test nothing else happens, and the invoice waits for all 14 days of the absence. With trade on another trustline, the wait ends on the fourth day.
- **Fix:** [New invoices pass](../ended-documents.md#passing-the-waiting-documents) the waiting documents, and `sinbrook attention` asks the owner about those.
- **Test:** `new_invoice_to_a_connected_customer_is_saved_while_two_holders_are_off`, which failed before, and `new_invoice_passes_no_waiting_limit_that_decides_it`.
