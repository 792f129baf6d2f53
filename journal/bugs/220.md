# An open credit held nothing once its presumed invoice was paid

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** The next invoice of that amount was set off.
- **Cause:** The presumed invoices were chosen once.
- **Fix:** Each review chooses again if they no longer cover the credit, or if another open credit names them.
- **Test:** In `tests/node/transfers`: `holds::credit_without_numbers_holds_an_invoice_of_its_amount_whatever_else_is_paid`,
  which failed with 0.3.0.
- **Cost:** Not measured by itself; see `../transfer-conservation.md`.
