# Another firm's credit held all debt of a customer

- **Status:** fixed. The fix of [345](345.md) had caused it.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** Another payer's 9,000 quoted three invoice numbers, one of which was a customer's invoice of 100. All 5,100 of that
  customer were held.
- **Cause:** Every open credit held its whole amount.
- **Fix:** If the payer is not the peer and the text also names invoices that the node lacks, the excess is taken for theirs, and
  only the named invoices are held. To limit every credit of another payer lost: a group's treasury pays runs such as "1001 and
  others", whose debt would be set off.
- **Test:** `holds_only_the_named_invoice_for_another_payer_that_also_names_unknown_ones`.
- **Cost:** A credit of another payer that quotes only this customer's number still holds its whole amount until it is dismissed.
  One that also names unknown invoices does not hold the unnamed ones that it may pay.
