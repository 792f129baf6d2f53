# 12403: An invoice that was paid before the first bank day becomes debt

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** The balance was 1,400 for 1,000.
- **Cause:** Only the due date decided.
- **Fix:** The paid date decides. Without one, the invoice is posted if a booked credit without an invoice has its amount, skipped if the statements up to its due date have no such money, and otherwise refused.
- **Cost:** Without paid dates, a first list may need a repeat after the bank statements, and the invoice that this posts needs a release.
- **Test:** `books/invoice_paid_before_first_bank_day_is_posted` in checks/finds, and crates/reconciliation/src/import/tests.
