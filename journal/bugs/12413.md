# 12413: A paid invoice takes the limit of an open one

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** An open invoice was refused below the limit.
- **Cause:** Paid rows were posted first.
- **Fix:** A paid row follows the open ones, unless another row may be the same invoice.
- **Cost:** The paid row may be refused instead, until the limit has room for it.
- **Test:** `books/paid_invoice_takes_the_limit_of_an_open_one` in checks/finds, and crates/reconciliation/src/import/tests.
