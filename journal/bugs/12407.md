# 12407: A deposit in the first export stops all set-offs with that customer

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** None of 1,100 was clearable.
- **Cause:** The statement's decrease of the posted total counted as an early payment.
- **Fix:** As [12414](12414.md). For an invoice from a sales list, version 11 does not count a partial decrease by its first statement.
- **Cost:** With a peer of version 10, a sales list before the export still has this effect.
- **Test:** `books/deposit_in_first_export_ends_all_windows` in checks/finds, and crates/reconciliation/src/import/tests.
