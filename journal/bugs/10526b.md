# 10526b: The void row of a booked credit note is skipped

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The debt stayed 700 for 1,000.
- **Cause:** `plan_credit_note` skipped closed rows before it looked them up.
- **Fix:** The row is held, and a question restores the debt if the owner resolves it as returned.
- **Cost:** None.
- **Test:** `books/voided_credit_note_stays_booked` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
