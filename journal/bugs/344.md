# A small typed part of an announced payment was booked twice

- **Status:** fixed.
- **Found by:** a review of the fixes of payments, by a model.
- **Symptom:** A typed payment of 5.00 named an announced invoice. A row of 500 that named only the announcement was then booked
  in full.
- **Cause:** The row was compared only with typed payments that name no invoice.
- **Fix:** It is also compared with those that name the invoices of its announcement.
- **Test:** `asks_about_an_announced_row_of_which_a_typed_payment_for_its_invoice_may_be_a_part`.
- **Cost:** A question if the two exceed the announcement.
