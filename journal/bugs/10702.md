# 10702: A row of Odoo's `Firm, Contact` is skipped

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A credit note was left out of a complete export.
- **Cause:** The name matched no trustline.
- **Fix:** In Odoo's layout, a whole name or an account code before the comma matches. In other layouts the row is a concern.
- **Cost:** None.
- **Test:** `outside/odoo_contact_credit_note` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
