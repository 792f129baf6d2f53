# 10537: A second `Disputed` after a release is ignored

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A disputed invoice was set off.
- **Cause:** Each invoice and cause had one fixed document number.
- **Fix:** As [10507](10507.md).
- **Cost:** As there.
- **Test:** `books/second_dispute_status_ignored` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
