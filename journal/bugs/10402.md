# 10402: A run pays the invoices of a customer that is declared as factored or collected

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 1,000 were transferred to the supplier, who collects them too.
- **Cause:** The answer only switched set-offs off.
- **Fix:** The import always logs the declaration, and `plan_bills` omits that supplier's bills until it switches set-offs on again.
- **Cost:** None.
- **Test:** `payrun/run_pays_collected_customer_invoice` in checks/finds.
