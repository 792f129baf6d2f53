# A presumed invoice became a named one, and its payment counted twice

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** A credit without an invoice number had the amount of an open invoice, and was recorded. The same money was then
  booked again for another invoice, as a typed payment, an announcement or a deduction.
- **Cause:** The payment named the invoices that the credit had only held. Every later comparison reads other invoices as other
  money.
- **Fix:** The payment, and the form of the page, name only the invoices that the payer has named. A presumed invoice also no
  longer links a typed payment to the credit.
  The row of an announcement without invoices had the same fault: its payment named the oldest ones, which the announcement held.
- **Test:** `names_no_invoice_in_the_payment_of_an_announcement_that_names_none`,
  `compares_the_payment_of_an_unnamed_credit_with_payments_of_other_invoices_than_the_presumed_one`,
  `confirms_no_announcement_after_its_unnamed_credit_is_recorded`, and the reproductions `presumed_invoice_*`.
- **Cost:** The API lists `named_invoices`. This fix made the payment skip the invoices that its credit held, until [370](370.md).
