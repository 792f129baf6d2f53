# 144: A set-off passed a queued hold on a link with a delay of over 2 s

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** The follower's dispute was answered `queued`. Afterwards the sequencer appended a `mature` entry that set its invoice off.
- **Cause:** The fix of [260](260.md) dated the second late pong at its arrival, however long it had taken.
- **Fix:** The sequencer keeps the error of that date: the pong's round trip, or less if earlier frames bound its delay. A report counts only
  while its age and that error are within the 2 s before `queued`.
- **Test:** `no_set_off_passes_a_hold_that_is_queued_while_late_pongs_are_in_flight`, which failed before.
- **Cost:** While a link is that slow, documents are saved, but the sequencer keeps pinging, and appends no `mature` entry if the follower has open invoices.
  So bilateral set-offs and delayed invoices waited, until the fix of [146](146.md).
