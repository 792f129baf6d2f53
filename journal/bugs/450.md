# 450: A payer's text was taken for another invoice or for a return

- **Status:** fixed. These were regressions of the fixes of 440 and 441.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** `Facture client 1001 n 1002` booked invoice 1001. A credit with `facture impayée 1001` was held as a possible
  return.
- **Cause:** The number after `Facture client` always counted. Words for an unpaid invoice marked credits as returns too.
- **Fix:** That number is the customer's if another closely follows it. Those words mark only debits.
- **Test:** `finds_the_number_after_the_name_of_a_sales_invoice`, `takes_the_payment_of_an_unpaid_invoice_for_no_return`.
- **Cost:** `Facture client 1001 1002` names only 1002.
