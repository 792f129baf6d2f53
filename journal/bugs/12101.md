# 12101: A corrected e-invoice is ignored if its original follows it

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The original was set off.
- **Cause:** A correction of an unknown invoice left no trace.
- **Fix:** A note in the log records it, and the original is posted as excluded, also by a later import.
- **Cost:** One entry for each such correction.
- **Test:** `payrun/correction_before_its_invoice_is_ignored` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
