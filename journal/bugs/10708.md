# 10708: ERPNext's status `Submitted` closes an invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The debt fell to zero.
- **Cause:** It counted as a draft, as in Xero.
- **Fix:** It is a draft only in Xero's layout. Elsewhere the row is refused, and the message names the option.
- **Cost:** None.
- **Test:** `outside/erpnext_submitted_status` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
