# A typed payment and its row were both booked

- **Status:** fixed.
- **Found by:** The independent test of the clients, the independent test of the page and the journal (models).
- **Symptom:** With substituted invoices, as instalments and their total, or after the loss of the store.
- **Cause:** Different resolved invoices counted as proof, and an amount that equalled the open one was exempt.
- **Fix:** Invoices are compared by number key, and a payment also has those that its rows name. An equal amount and value date
  are a question whatever the invoices. So are a larger payment for the same invoice, and consecutive payments that add up to
  the amount, in both orders.
- **Test:** In `tests/node/transfers`: `doubts::typed_payment_and_row_with_equal_amount_and_date_are_not_both_booked`,
  `doubts::total_and_its_instalments_are_not_both_booked_in_any_order`, which failed with 0.3.0.
- **Cost:** More questions; see `../transfer-conservation.md`.
