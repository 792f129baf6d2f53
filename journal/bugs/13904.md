# 13904: A list without totals deducts a credit note twice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With `bank`, the balance is 600 for a true 800.
- **Cause:** The fix of [12808](12808.md) posted the open amount, and only bank rows read its note.
- **Fix:** That fix is undone.
- **Cost:** [12808](12808.md) is open again.
- **Test:** `checks/finds/payrun/list_without_totals_deducts_credit_note_twice.py`.
