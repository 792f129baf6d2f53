# 3212: A credit for two customers is booked in full at the one whose invoice comes first

- **Status:** fixed for a payer without a trustline. See 3218 for a customer.
- **Found by:** an independent test of 182bec2 by a model.
- **Symptom:** A group pays 800 for invoices of 500 and 300, which are posted one after the other. The first customer's transfer
  keeps 800, and its payment books that. If the first invoice precedes the statement, the second is not held.
- **Cause:** A later invoice added its share and left the others as they were. A credit that named a known invoice was not stored
  for the others.
- **Fix:** A credit of another payer is stored whenever it may name a missing invoice. Each such invoice attributes the row again,
  and lowers the open shares of the other trustlines, also those of its return. What a payment has recorded stays as it is.
  To lower them from the trustline of the new invoice failed: a review sees only its own invoices. So each lowers its own share.
- **Test:** `credit_for_two_customers_is_shared_as_their_invoices_arrive` and
  `later_invoices_take_the_rest_of_a_partly_recorded_credit`, which failed before.
- **Cost:** That of 3210.
