# 2170: A row for a missing invoice takes the typed payment of another row

- **Status:** fixed.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 808003, 808803).
- **Symptom:** A payment of 200 is typed for one invoice. A statement has its row, and before that an equal row of that day for an
  invoice that the node lacks. The first row is `already_saved`, and the typed payment is booked again. The later invoice is then
  posted net of the other 200.
- **Cause:** A row whose invoices are unknown fits any payment, and rows were compared in the order of their file.
- **Fix:** The credits that name a known invoice are compared first (`transfers/statement.rs`). An equal amount and date no longer
  prove a row to be a typed payment if its text names only other invoices, known or not (`transfers/comparison.rs`).
- **Test:** `gives_a_typed_payment_to_the_row_that_names_its_invoice`, which failed before.
- **Cost:** A question for a row whose payer has mistyped the number of the invoice, if its payment was typed first.
