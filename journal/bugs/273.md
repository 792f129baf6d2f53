# 273: The printed payment for a receipt is deducted again from a refused invoice

- **Status:** fixed by a question.
- **Found by:** an independent test of payments and imports, by a model.
- **Symptom:** A day book's receipt of 600 holds an old invoice of 500 and stops a new one. The printed payment of 500 is
  recorded. An export then shows the old invoice as open and the new one less 600, which is posted: the debt is 500 too low.
- **Cause:** A payment that the export lacks on its invoice stopped only a reduction of exactly its amount.
- **Fix:** It stops every reduction that it fits into.
- **Test:** `refuses_a_new_invoice_whose_larger_reduction_may_include_the_payment_of_another_one`.
- **Cost:** A question if the program lags behind the bank, and a new invoice is partly paid by at least such a payment.
