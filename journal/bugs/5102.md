# 5102: The invoice of a returned payment stayed clearable after its original was voided

- **Status:** fixed. A return that 0.4.0 recorded, or that is recorded with a peer before ledger version 7, is still a plain invoice.
- **Found by:** an independent test of the bookkeeping (a model).
- **Symptom:** An invoice of 300 was paid, the payment was recorded as returned, and a file then showed the invoice as void. The invoice
  `return …` of 300 stayed clearable. 0.4.0 held it.
- **Cause:** The debt had moved to a number that no file has, so no cap, dispute or exclusion of the original applied to it.
- **Fix:** The invoice `return …` is excluded by its own entry, until the owner releases it. Passing an import's cap on to it was
  rejected: that covers no dispute, and a return often names no invoice.
- **Test:** `void_invoice_takes_its_returned_payment_out_of_set_offs`, which failed before.
- **Cost:** Each return needs `exclude --release` to be set off. Unapplied credit does not pay an excluded invoice, so the customer's
  second payment can stay beside it as credit until then. The balance is right.
