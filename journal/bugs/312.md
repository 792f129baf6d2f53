# Returns were swallowed, dropped or doubled

- **Status:** fixed.
- **Found by:** The independent test of the clients, the test of public file shapes and the independent test of the page
  (models).
- **Symptom:** The credit that replaced a returned typed payment counted as that payment. A return without a party was dropped
  before its credit or for a typed payment. After a restore it restored the debt twice.
- **Cause:** A return did not use up its typed payment, an unattributed row was not stored, and the log's return invoices were
  not read.
- **Fix:** A credit after the return of a payment is other money. A marked return without a trustline is stored, and listed
  wherever a credit or payment fits it. A debit is compared with the return invoices that the store does not know.
- **Test:** In `tests/node/transfers`: `returns::credit_that_replaces_a_returned_typed_payment_is_other_money`,
  `returns::return_without_a_party_finds_its_credit_or_payment_in_either_order`,
  `returns::return_that_a_restored_node_sees_in_another_format_is_a_duplicate`, which failed with 0.3.0.
- **Cost:** `returned` needs a saved payment, and a catch-up after a restore.
