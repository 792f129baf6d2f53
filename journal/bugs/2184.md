# 2184: A returned direct debit is refused because of an equal payment to that customer

- **Status:** fixed. It is a regression of the fix of [2118](2118.md).
- **Found by:** the tenth independent test of bank statements, by a model.
- **Symptom:** A direct debit of 500 is returned a day after this firm has paid that customer's invoice of 500. `returned` is refused. An
  invoice by hand, as advised, is held by the next complete export.
- **Cause:** `check_peer_payments` compared only amounts and dates.
- **Fix:** For a marked return it ignores a payment that names only other invoices than the return does.
- **Test:** `restores_a_marked_return_beside_an_equal_payment_of_another_invoice_of_the_peer`, which failed before.
- **Cost:** None known. An unmarked refund, or a payment that names nothing, is still refused.
