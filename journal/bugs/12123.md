# 12123: The vendor's name of the QuickBooks export is unknown to the import of payables

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The bills were bounded by zero.
- **Cause:** The export's suffix was part of the name.
- **Fix:** In payables, a name also matches without the suffix `(vendor)` or `(supplier)`.
- **Cost:** None.
- **Test:** `payrun/quickbooks_vendor_suffix_is_not_imported` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
