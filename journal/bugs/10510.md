# 10510: With `typed`, a partly applied credit note is booked only at its open part

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The balance was 800 for 500.
- **Cause:** Invoices were posted at their totals, and credit notes at their open amounts.
- **Fix:** The applied part is booked too, as far as the rows show it ([12401](12401.md)).
- **Cost:** None.
- **Test:** `books/partly_applied_credit_note_booked_in_part` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
