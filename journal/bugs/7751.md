# 7751: Two absent holders stop the invoices to a connected customer

- **Status:** open. It is the cost of the [quorums](../ended-documents.md) for [805](805.md).
- **Found by:** a second reading (by a model).
- **Symptom:** An invoice is queued because its customer is off, and the issuer restarts. While two of its three holders are off, that invoice and all later documents on its trustline stay queued. Other trustlines continue, and so does the opposite direction.
- **Cause:** Documents of earlier runs wait for half of the holders, and documents leave in order. A holder is replaced after three days, but no timer starts that. In the test nothing else happens, and the invoice waits for all 14 days of the absence. With trade on another trustline, the wait ends on the fourth day.
- **Options, none built:** Let new invoices pass waiting invoices, which keeps the delay only for the old ones. Ask the owner in `sinbrook attention`; today only the document's reason shows the wait.
- **Test:** `new_invoice_to_a_connected_customer_is_saved_while_two_holders_are_off` is expected to fail.
