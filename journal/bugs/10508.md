# 10508: The exclusion of an invoice that an export reopens is lost

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The import reported the exclusion, and the invoice was set off.
- **Cause:** `Exclude` preceded the statement, when the invoice was closed, and its number could not be used again.
- **Fix:** Only open invoices are excluded, and reopened ones after the statement. The increase keeps them out of set-offs meanwhile.
- **Cost:** None.
- **Test:** `books/exclusion_lost_on_reopened_invoice` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
