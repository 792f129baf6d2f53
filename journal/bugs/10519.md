# 10519: An invoice that is issued and closed between two imports is skipped, and its credit is booked

- **Status:** fixed, except if the first list has no paid dates, and the invoice was over 60 days overdue on the first bank day or its payment names nothing and follows the last such list.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The balance was 600 for 1,000.
- **Cause:** A closed invoice was posted only with `bank`, as paid, and from the first bank day on.
- **Fix:** A credit note that reverses a skipped void invoice is skipped, or refused if that is unclear. With `typed`, a paid invoice after the opening day is posted. With `bank`, see [12403](12403.md). An overdue invoice that is skipped leaves a note, up to 300 of one customer, and a credit that names it is a question.
- **Cost:** Without its paid date, an opening invoice that was paid early may be refused.
- **Test:** `books/credit_note_booked_without_cancelled_invoice`, `books/typed_payment_booked_without_paid_invoice`, `books/paid_opening_invoice_skipped_but_payment_booked` and `books/overdue_opening_invoice_skipped_but_payment_booked` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
