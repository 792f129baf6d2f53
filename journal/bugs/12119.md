# 12119: Invoices are set off before the exclusions of the same import

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 50,000 of factored invoices were set off.
- **Cause:** The list posted them, a typed account confirmed them at once, and the e-invoices' exclusions followed.
- **Fix:** The most restrictive row of an invoice posts it. If the command needs several requests, it sends the restricting e-invoices first.
- **Cost:** None.
- **Test:** `payrun/invoice_is_set_off_before_its_exclusion_arrives` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
