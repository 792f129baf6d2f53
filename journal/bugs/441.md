# 441: `Facture client 1001` named no invoice

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** The credit was not booked, and an instalment held nothing. Release 0.3.0 held it.
- **Cause:** The fix of 409 took each number after `client` for a customer number.
- **Fix:** After the name of a sales invoice, the number counts as one that may be the invoice's, as after `order`.
- **Test:** `finds_the_number_after_the_name_of_a_sales_invoice` failed before.
- **Cost:** An instalment with that text needs a decision.
