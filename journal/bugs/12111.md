# 12111: A second credit note under a used number is already saved

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** Its amount was set off.
- **Cause:** Any lower amount counted as the open part of the first.
- **Fix:** Another date or a lower total is a conflict, and the amount is pending.
- **Cost:** A credit note whose date was corrected is refused too.
- **Test:** `payrun/second_credit_note_of_a_reference_is_dropped` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
