# 3216: A return that names no peer is skipped if it precedes the typed payments of several customers

- **Status:** open.
- **Found by:** a model, while it fixed bugs 3201 to 3207.
- **Symptom:** A returned cheque of 800 is imported. Payments of 500 and 300 are then typed for two customers. Nothing is listed,
  and both debts stay paid.
- **Cause:** A typed payment compares the remembered returns only with the payments of its own trustline.
- **Fix:** None was built. A typed payment is planned on a snapshot of its own trustline, so it can neither see the other payments
  nor list the other shares. A fix needs a snapshot of all trustlines while such a return is stored, and a second pass that includes
  the payment which is not saved yet. A second import of the statement lists the return.
- **Test:** `return_without_a_party_finds_the_later_typed_payments_of_two_customers`, which is expected to fail, and
  `second_import_of_a_return_finds_the_later_typed_payments_of_two_customers`.
