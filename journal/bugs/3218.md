# 3218: A customer's credit does not hold the later invoice of another customer

- **Status:** open.
- **Found by:** a model, while it fixed bug 3212.
- **Symptom:** A customer pays 800 for its invoice of 500 and for another customer's invoice of 300, which is posted later. All
  800 is open at the payer, and the later invoice can be set off.
- **Cause:** A customer's own credit waits only for invoices of its trustline.
- **Fix:** None was tried, for lack of time. Storing each credit with a number as in 3212 would fill the 10,000 that wait. The
  attribution would have to tell which of them name a missing invoice.
- **Test:** `credit_of_a_customer_holds_the_later_invoice_of_another_customer`, which is expected to fail.
