# 217: A `mature` entry passed a queued hold or a queued stop of set-offs

- **Status:** fixed.
- **Found by:** the independent test of the core, by a model.
- **Symptom:** Two opposite invoices matured while the peer was off. At its return the sequencer set them off before it appended its own
  queued dispute or `set-off off`.
- **Cause:** `schedule_due_entry` ran before the outbox was sent, and ignored it.
- **Fix:** A due entry waits while either outbox has a hold, or a queued payment, credit note or restriction of the terms. Part of [ledger
  version 4](../ledger-version-4.md).
- **Test:** `maturity_passes_no_queued_hold_credit_or_stop_of_set_offs`. The reproduction is `maturity_passes_queued_hold`.
- **Cost:** Invoices mature later, by as long as such a document waits.
