# 442: A partly paid invoice with splits was held

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** Sage marks each split as paid by itself. With 600 paid and 400 open, the 400 was held, with the advice to book
  it.
- **Cause:** Rows of one number with two statuses were `unclear`.
- **Fix:** In Sage's layout a paid split beside an open one is a line with nothing open.
- **Test:** `adds_the_paid_and_the_open_splits_of_an_invoice` failed before.
- **Cost:** Not measured.
