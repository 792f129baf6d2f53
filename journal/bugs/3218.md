# 3218: A customer's credit does not hold the later invoice of another customer

- **Status:** fixed. A credit that names no known invoice is bug 3219.
- **Found by:** a model, while it fixed bug 3212.
- **Symptom:** A customer pays 800 for its invoice of 500 and for another customer's invoice of 300, which is posted later. All
  800 is open at the payer, and the later invoice can be set off.
- **Cause:** A customer's own credit waits only for invoices of its trustline.
- **Fix:** A customer's credit waits like that of another payer if it exceeds its known invoices and names a missing one. Its
  record has the payer's trustline, which it does not hold that way, and whose debits are compared when it is shared. The payer's share
  is not lowered after a refund, which may have taken the same money.
- **Also:** A review panicked with "the snapshot covers the link" if a return of a waiting credit named an invoice of another
  trustline. The new tests found that. The review now drops the parts of trustlines that its snapshot lacks.
- **Cost:** If the whole credit is recorded at its payer, the other customer's later invoice is still held until a dismissal.
- **Test:** `credit_of_a_customer_holds_the_later_invoice_of_another_customer`,
  `credit_of_a_customer_and_its_return_are_shared_with_a_later_invoice`, `returned_credit_of_a_customer_pays_no_later_invoice`,
  `later_invoice_takes_nothing_of_what_a_refund_leaves_a_customer`,
  `return_that_names_the_invoices_of_two_customers_is_shared_with_the_later_one`.
