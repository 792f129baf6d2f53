# 2184: A returned direct debit is refused because of an equal payment to that customer

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It errs toward too little debt. It is a regression of the fix of [2118](2118.md).
- **Found by:** the tenth independent test of bank statements, by a model.
- **Symptom:** A direct debit of 500 is returned a day after this firm has paid that customer's invoice of 500. `returned` is refused. An
  invoice by hand, as advised, is held by the next complete export.
- **Cause:** `check_peer_payments` compared only amounts and dates.
- **Fix:** Tried and undone. Ignoring a payment that names only other invoices caused [2186](2186.md). The decision needs a confirmation
  by which the owner says that the payment is other money.
- **Test:** `restores_a_marked_return_beside_an_equal_payment_of_another_invoice_of_the_peer`, expected to fail.
- **Cost:** None.
