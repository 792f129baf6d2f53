# 3216: A return that names no peer is skipped if it precedes the typed payments of several customers

- **Status:** fixed.
- **Found by:** a model, while it fixed bugs 3201 to 3207.
- **Symptom:** A returned cheque of 800 is imported. Payments of 500 and 300 are then typed for two customers. Nothing is listed, and
  both debts stay paid.
- **Cause:** A typed payment is planned on a snapshot of its own trustline, and compared the remembered returns only with the payments
  of that.
- **Fix:** `transfers.sqlite` has the typed payments of all trustlines, including the one that is being planned, so no wider snapshot
  is needed. `returns/shared_runs.rs` looks there for consecutive payments of one day with exactly the amount of the return, and opens
  a share on each of their trustlines.
- **Test:** `return_without_a_party_finds_the_later_typed_payments_of_two_customers`, which failed before, and
  `return_of_the_later_typed_payments_of_two_customers_restores_both_debts_once`.
- **Cost:** While a return of the last 45 days fits nothing, each request with typed payments reads the last 1,000 of them. Not
  measured. Earlier ones are found by a second import of the statement.
