# 230: A restore of the sequencer brought bug 225 back

- **Status:** fixed.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** Invoices were booked under a slow clock. The sequencer lost its ledger, and the clock was corrected. They were set off before
  their delay had passed.
- **Cause:** The record of backdated invoices was only in the sequencer's own trustline record, which a catch-up cannot return.
- **Fix:** The sequencer also notes the later clock in the log, by an entry without effect that every release accepts, and reads those notes
  when it fetches entries.
- **Test:** `delay_lasts_its_hours_although_the_sequencer_loses_its_disk`, which failed before, and the reproduction
  `slow_clock_record_is_lost`.
- **Cost:** With a delay and a wrong clock, one entry for each five minutes in which an invoice is booked.
