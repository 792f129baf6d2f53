# 2171: A typed payment records an open row that is other money

- **Status:** fixed by a question.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 806523, 808803).
- **Symptom:** One of two equal rows of a day is booked, and the other is open because it names no known invoice. The booked payment is
  then typed with its date. It is saved as the open row, so its invoice is paid twice. The same happens if its own row follows in a
  later statement.
- **Cause:** `find_open_transfers` in `transfers/defaults.rs` took an equal amount and date as proof, and a payment that records a
  transfer is compared with no booked row.
- **Fix:** A typed payment does not record an open row by itself if a booked row of that day has its amount and its invoice, or if the
  open row names only invoices that the node lacks. It gets 409.
- **Test:** `takes_no_typed_payment_of_a_booked_row_for_an_equal_open_one` and
  `asks_about_a_typed_payment_whose_equal_row_names_a_missing_invoice`, which failed before.
- **Cost:** Those questions. `--transfer ID` names the row.
