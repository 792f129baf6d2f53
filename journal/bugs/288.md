# 288: A listed credit whose hold was lost let its invoice be set off at the catch-up

- **Status:** fixed.
- **Found by:** the sixth independent test of the core, by a model.
- **Symptom:** An open credit's hold is queued for an absent peer, and a restore, a lost ledger or a kill loses it. The peer returns
  with an opposite invoice, which is set off before the hold is issued again.
- **Cause:** That of [287](287.md).
- **Fix:** That of 287. It also covers a trustline that the ledger gets back only after the start, and a lost payment of a bank row.
- **Test:** `sets_off_no_invoice_of_an_open_credit_whose_hold_a_lost_ledger_had`,
  `sets_off_no_invoice_whose_queued_payment_a_lost_ledger_had`.
- **Cost:** See 287.
