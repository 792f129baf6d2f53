# 390: A half that the bank books after an import without totals is booked again

- **Status:** fixed, except for an amount that a set-off has left ([378](378.md)).
- **Found by:** the model test of payments and imports, written by a model (seeds: 201071).
- **Symptom:** An export without totals shows 200 of an invoice of 400 as open, on the day of a payment of 200. A statement that
  has only booking dates shows that payment a day later. It is booked, and the debt is 0 instead of 200.
- **Cause:** `find_unknown_deduction` in `node/src/transfers/deductions.rs` takes an amount that equals the remainder as new money
  if it is dated after the import. The date may be only a booking date. A full payment on that day has the same inputs, so a fix
  asks about that too.
- **Fix:** Without a total, any amount may be the deduction. So a payment of up to 5 days after the import needs a decision,
  whatever its amount, as one that may be a part of a known deduction always did. To ask only about rows without a value date lost: an
  accounting program may have a cheque before the bank's value date.
- **Test:** `books_no_half_that_the_bank_books_a_day_after_an_import_without_totals`, which failed before, and
  `books_the_open_amount_of_a_file_without_totals_from_the_sixth_day_after_its_import`.
- **Cost:** A full payment in the 5 days after its invoice's first import from a file without totals needs a decision.
