# A possible duplicate held nothing

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** A standing order without a number was open beside last month's typed payment, and this month's invoice was set
  off.
- **Cause:** Only an unpaired credit presumed an invoice by its amount.
- **Fix:** Every open credit does.
- **Test:** In `tests/node/transfers`: `holds::credit_without_numbers_holds_an_invoice_of_its_amount_whatever_else_is_paid`,
  which failed with 0.3.0.
- **Cost:** A true duplicate may hold another invoice of its amount until it is decided.
