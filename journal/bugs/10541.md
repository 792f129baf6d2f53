# 10541: An empty export closes all invoices of up to four customers without a concern

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 4,000 were closed without `--yes`.
- **Cause:** The concern needed five omitted debtors.
- **Fix:** Two suffice if they are most debtors, no payment is reported, and the files have at most one customer or the invoices are not due. One omitted debtor is the ordinary case of a customer that has paid.
- **Cost:** A very small firm may have to confirm a true export.
- **Test:** `books/small_filtered_export_has_no_concern` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
