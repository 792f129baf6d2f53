# 12000: Limits ignore `over_limit`

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** A payment and a prepaid invoice are refused, and an invoice passes the limit.
- **Cause:** `raise_debt` compared only the balance with the limit.
- **Fix:** An invoice counts `over_limit` as debt or as credit.
- **Cost:** Not measured.
- **Test:** `invoice_takes_no_room_that_debt_over_the_limit_needs`.
