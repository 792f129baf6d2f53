# 390: A half that the bank books after an import without totals is booked again

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201071).
- **Symptom:** An export without totals shows 200 of an invoice of 400 as open, on the day of a payment of 200. A statement that
  has only booking dates shows that payment a day later. It is booked, and the debt is 0 instead of 200.
- **Cause:** `find_unknown_deduction` in `node/src/transfers/deductions.rs` takes an amount that equals the remainder as new money
  if it is dated after the import. The date may be only a booking date. A full payment on that day has the same inputs, so a fix
  asks about that too. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `books_no_half_that_the_bank_books_a_day_after_an_import_without_totals`, expected to fail.
- **Cost:** None.
