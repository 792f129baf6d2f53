# 10426: A deposit is deducted twice if the invoice was first posted net of it

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** Runs paid 200 of 600.
- **Cause:** As [10528](10528.md).
- **Fix:** As there.
- **Cost:** As there.
- **Test:** `payrun/run_deducts_deposit_of_net_invoice_again` in checks/finds.
