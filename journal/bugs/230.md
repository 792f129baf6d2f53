# 230: A restore of the sequencer brings bug 225 back

- **Status:** open.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** Invoices were booked under a slow clock. The sequencer lost its ledger, and the clock was corrected. They were set off before
  their delay had passed.
- **Cause:** The record of backdated invoices is only in the sequencer's own trustline record, which a catch-up cannot return.
- **Fix:** Not tried in code. The log would need the lag of each backdated invoice, which is a new kind of entry.
- **Test:** `delay_lasts_its_hours_although_the_sequencer_loses_its_disk` is expected to fail.
- **Cost:** None.
