# 10721: Odoo's vendor bills with another prefix are booked as credit notes

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The debt fell by the bill.
- **Cause:** A negative amount ended the doubt about an unknown prefix.
- **Fix:** In Odoo's layout such a row is refused whatever its sign.
- **Cost:** None.
- **Test:** Its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
