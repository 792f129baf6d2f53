# 11420: Payments and disputes wait behind documents that wait for holders

- **Status:** open. It costs time, and no amount is wrong.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** After a restart with queued documents and two of three holders off, later documents other than invoices wait until a holder returns or the owner confirms.
- **Cause:** The node [cannot tell](../ended-documents.md#what-no-design-avoids) whether a lost run has withdrawn the earlier ones.
- **Not fixed:** A document that names only saved invoices could pass waiting invoices. That was not built, because it gives up the order of documents for more kinds, and an excess payment would go to other invoices than in order.
- **Test:** `core/restart_without_holders_stops_documents` is expected to fail, with [9501](9501.md).
