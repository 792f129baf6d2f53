# 10703: A KSeF correction that is marked as paid is skipped

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The credited debt was set off.
- **Cause:** It counted as refunded.
- **Fix:** A closed credit note in any e-invoice is refused and pending while its invoice is open.
- **Cost:** A true refund beside an open invoice causes a question.
- **Test:** `outside/ksef_correction_marked_paid` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
