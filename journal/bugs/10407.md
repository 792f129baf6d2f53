# 10407: A connector's `--collected-customers all` does not cover a later customer

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A factored invoice was set off.
- **Cause:** As [10514](10514.md).
- **Fix:** As there.
- **Cost:** As there.
- **Test:** `payrun/connector_sets_off_factored_invoice_of_new_customer` in checks/finds.
