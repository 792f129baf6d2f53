# 3219: A customer's credit that names no known invoice does not hold the later one of another customer

- **Status:** open.
- **Found by:** a model, while it fixed bug 3218.
- **Symptom:** A customer pays 300 and names only another customer's invoice, which is posted later. The credit is open at the payer,
  and that invoice can be set off. The same holds for an unlabelled number of another series beside a known invoice.
- **Cause:** Without a known invoice of its series, nothing tells that number from the reference of an announcement or an order.
- **Fix:** None was built. If each such credit waited, a booked payment could hold any later invoice whose number ends like its reference.
- **Test:** `credit_of_a_customer_that_names_no_known_invoice_holds_the_later_one_of_another_customer`, which is expected to fail.
