# 13915: Two credit notes are booked on a paid invoice that has their sum

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With `typed`, the attested day asks for the real reductions again, and the balance is 7,300 for a true 7,600.
- **Cause:** The fix of [12806](12806.md) matched the sum of several credit notes with one of several reduced rows.
- **Fix:** That sum must be the sum of all reduced rows.
- **Cost:** None.
- **Test:** `checks/finds/books/credit_notes_are_matched_to_a_paid_invoice.py`. Also its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
