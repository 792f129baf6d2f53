# 247: The open amount of a refused invoice is forgotten

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** An export shows 400 of 1,200 as open, and the row is refused because of a recorded credit of 400. A day book
  then posts the invoice, and 800 is clearable.
- **Cause:** Not traced.
- **Fix:** Not tried.
- **Test:** `remembers_the_open_amount_of_a_refused_invoice` is expected to fail.
- **Cost:** None.
