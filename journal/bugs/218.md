# 218: A hold on an immature invoice waited for unrelated reservations

- **Status:** fixed.
- **Found by:** the independent test of the core, by a model.
- **Symptom:** An announcement stayed `queued` for as long as a lift on other invoices.
- **Cause:** `check_hold` compared the whole hold with the liftable debt, which excludes immature invoices already.
- **Fix:** The immature part is compared with all unheld debt less the reservations. Part of [ledger version 4](../ledger-version-4.md).
- **Test:** `hold_on_an_immature_invoice_waits_only_if_the_mature_ones_do_not_cover_the_reservations` pins the old and the new result.
- **Cost:** Needs ledger version 4 at both ends, and format 4. Each entry is 2 bytes longer.
