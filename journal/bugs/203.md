# 203: A confirmation ended the supplier's own hold

- **Status:** fixed.
- **Found by:** the independent test of the page, by a model.
- **Symptom:** Confirming an announced 800 ended the supplier's hold of the other 200.
- **Cause:** `resolve_holds` lowered the creditor's holds by every credit that named the invoice, also by the amount that had already
  lowered the debtor's.
- **Fix:** A payment lowers only its announcement. A credit note lowers the debtor's disputes and then the creditor's, by its amount once.
  Holds that the node derives have their own reason, which no credit lowers. Part of [ledger version 4](../ledger-version-4.md).
- **Test:** `payment_leaves_the_hold_of_the_creditor` and `credit_note_ends_its_amount_of_the_disputes_once` pin the old and the new result.
  The reproduction `confirmation_erases_own_hold` passes.
- **Cost:** Needs ledger version 4 at both ends, and format 4. Each entry is 2 bytes longer. A supplier releases its own dispute itself
  after a partial payment.
