# A shared row was booked for each customer, and a foreign credit as its whole invoice

- **Status:** fixed.
- **Found by:** The independent test of the page and the independent test of the clients (models).
- **Symptom:** A row of 500 became payments of 1,000. USD 300 became EUR 1,000.
- **Cause:** The report showed the whole row for each trustline. The amount to hold doubled as the amount to pay.
- **Fix:** The report shows each share, and the payments of one row are limited by its amount. A foreign credit is listed in its
  own currency, needs an amount, and asks if that is its nominal amount or its invoices' sum.
- **Test:** In `tests/node/transfers`: `conservation::shares_of_a_row_for_two_customers_add_up_to_it`,
  `conservation::foreign_credit_needs_its_value_in_the_own_currency`, which failed with 0.3.0.
- **Cost:** None.
