# 2176: A customer's credit does not hold another customer's invoice that it names

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below.
- **Found by:** the ninth independent test of payments and imports, by a model.
- **Symptom:** A customer pays its own invoice and that of another customer in one transfer. The other invoice is neither listed nor
  held, and is set off. That happens if the own invoice is partly set off, or if the text is `Invoices 1041 1042`, `INV-1041/INV-1042`
  or `Invoice 1042`. If the sum equals the total of the own invoice, all of it is booked there.
- **Cause:** `bank/attribution.rs` searched other trustlines only if the amount exceeded the totals of the payer's invoices, and then
  took only clear numbers with their prefixes.
- **Fix:** It searches them unless the amount is exactly what is open. A number with letters counts. Digits alone may be the payer's
  own reference, so they count if the invoice has exactly the rest of the amount, or if the credit exceeds the totals of the named own
  invoices. A payer that names only unclear numbers of others stays listed too. A credit that exceeds what is open and names a missing
  invoice waits for it, and is not booked because it equals the totals.
- **Test:** `finds_the_invoice_of_another_customer` and `waits_only_for_a_number_that_is_like_an_invoice`.
  `takes_no_reference_of_the_payer_for_the_invoice_of_another_customer` has the ordinary cases. The tester's six cases failed before,
  and pass.
- **Cost:** A question for such a credit. A statement in which a customer's credit exceeds its invoices reads all open invoices once,
  as one with an unknown payer did. Not measured. Digits alone still miss another customer's invoice that is paid in part by a credit
  below the payer's own totals.
- **Open:** A customer's credit is below the totals of its own named invoices, and pays a part of another customer's invoice whose number has only
  digits. That invoice stays clearable. The payer's own reference looks the same. Expected to fail:
  `holds_the_partly_paid_invoice_of_another_customer_whose_number_has_only_digits`.
