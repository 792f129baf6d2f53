# 12400: The upgrade books a recorded credit note again

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** The balance was 400 for 700.
- **Cause:** The used part of a credit note was booked although no row showed it, and the history of an old log ended at its first invoice.
- **Fix:** The history of a log without an opening note ends with the next import. For later credit notes, see [12401](12401.md).
- **Cost:** The first import after the upgrade skips new paid rows, as 0.5.0 did.
- **Test:** `books/upgrade_books_recorded_credit_note_again` in checks/finds, and crates/reconciliation/src/import/tests.
