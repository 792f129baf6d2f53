# 12103: A factored credit note in CII is posted as an invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The debt rose by the credit note.
- **Cause:** The types 308, 396 and 502 shared a class with factored invoices.
- **Fix:** They are credit notes, which are refused and pending because a factor may refund them. The types 472 and 473 are corrections.
- **Cost:** None.
- **Test:** `payrun/factored_credit_note_raises_the_debt` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
