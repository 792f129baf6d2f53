# 12401: A refunded credit note lowers an open invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** The balance was 700 for 1,000.
- **Cause:** With `typed`, the used part was booked although no row showed it.
- **Fix:** It is booked only if an invoice that it names shows that much, or one row exactly that much. Otherwise the caps of reduced rows ask. If it may have lowered an invoice without such a cap, it is refused and pending until the owner decides.
- **Cost:** A credit note without an invoice number, on an invoice whose payment is not entered yet, becomes a question.
- **Test:** `books/refunded_credit_note_lowers_open_invoice` in checks/finds, and crates/reconciliation/src/import/tests.
