# 12102: An e-invoice is posted beside its void row

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The void invoice was set off.
- **Cause:** A skipped row left no trace for the later files of its import.
- **Fix:** Closed rows are planned first, and their e-invoices are skipped with them.
- **Cost:** None. An e-invoice of a later import is still posted, and the next list holds it.
- **Test:** `payrun/e_invoice_is_posted_beside_its_void_row` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
