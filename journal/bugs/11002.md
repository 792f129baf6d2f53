# 11002: Payments after the last invoice keep small loops waiting

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** One firm of 150 confirms a payment every 20 s. Under 10% is cancelled after 600 s.
- **Cause:** Every batch started a hold, and any change of a clearable amount or of a link started a batch.
- **Fix:** The ledger tells loop detection which entries are invoices, and only those start or renew a hold. Any other change waits for the end of the hold, or starts a quiet batch, which has none ([design](../batch-triggers.md)).
- **Cost:** Loop detection has version 8. A network with endless changes and no invoices lifts every cent once a minute.
- **Test:** `small_loops_wait_during_trade_and_no_other_change_prolongs_that` has payments, credit notes, announcements, maturing invoices, reconnections and restarts; 11 of its 12 runs failed.
  `checks/finds/clearing/payments_keep_small_loops_waiting.py` passed with three seeds, after 78 to 120 s.
