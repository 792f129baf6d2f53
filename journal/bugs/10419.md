# 10419: Money that a supplier with `books` has reported can be cancelled

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The payment goes from `received` back to `announced`.
- **Cause:** Only open pending credits counted.
- **Fix:** Each report of the supplier counts until it is dismissed.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/cancel_accepts_money_that_books_report.py`.
