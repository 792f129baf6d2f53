# 10529: Ageing omits a provisional amount that covers no invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** After a dispute, ageing shows 600 at a balance of 0.
- **Cause:** It deducted only what covered clearable invoices.
- **Fix:** It shows what the cut-off would book.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/ageing_omits_provisional_amount_of_disputed_invoice.py`.
