# An open credit did not hold an invoice that was posted later

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** A statement came before the invoice that it names. The invoice was then set off although it was paid.
- **Cause:** A transfer's invoices were found only when its statement was imported.
- **Fix:** Each review searches the texts of the uncovered credits again. That alone left the gap until the review, and an
  opposite invoice set the new one off at once. So the review also leaves a table of awaited numbers, and such an invoice enters
  the outbox in one turn with its hold, for which ledger version 4 defers the set-off. With a peer before 0.4.0 an opposite
  invoice that is already free still wins.
- **Test:** In `tests/node/transfers`: `holds::open_credit_holds_its_invoice_when_that_is_posted_later`, which failed with
  0.3.0. `holds::later_invoice_of_an_open_credit_is_not_set_off_on_its_way_into_the_log` covers the same turn.
- **Cost:** A trustline with an open transfer is reviewed up to once a second while it changes.
